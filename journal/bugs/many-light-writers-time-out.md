# Many light writers timed out on an idle device

Found by a model that tested the device.

64 hosts of 16 workers wrote 256 KiB, 2,500 times a second in all. The median write took 190 ms, and one of 32 MiB beside them timed out after 10 s.
The cause, the fix and the test are those of [the idle loans](idle-workers-keep-buffer-loans.md). Afterwards the large write took 0.1 s.
