# Many light writers timed out on an idle device

Found by a model that tested the device.

64 hosts of 16 workers wrote 256 KiB, 2,500 times a second in all. The median write took 190 ms, and one of 32 MiB beside them timed out after 10 s.
The cause, the fix and the test are those of [the idle loans](idle-workers-keep-buffer-loans.md). Afterwards the large write took 0.1 s.

**It still fails when the device is short of CPU.** With the device, 64 agents and all workers on three cores of a machine at a load of 35, the large write took 6.6 s. At a load of 170 it timed out, as did 20 small ones.
Then 448 workers, whose loans all fit the budget, still passed at the same rate in all. The device used about 1 ms of CPU for each write with 1,024 workers, and 0.3 ms with 448. The likely cause is that once loans wait, each piece of a transfer
gives its buffers back and queues again. That was not traced, and nothing was changed.

**Since [stripes](../stripes.md) and the quicker device,** one run each with the device on one core:

| Busy loops on that core | The large write | Light writes a second |
|---|---|---|
| None | 0.4 s | 2,351 |
| 3 | 1.2 s, against 4.4 before | 1,576, against 1,812 |
| 12 | Timed out, as did two light ones | 592 |

In the last row, one host's equal share of the device would need 14 s for 32 MiB. So only favouring that host over the 63 others would pass it.
Letting a transfer keep its loan, and go first within its host's share, was not built.

**It has since been traced** to [five causes in the lanes](../a-starved-device.md), which are mended. The tests are in `lane_test.cc`. Writes of any size still fail once a turn takes over 3 s to come.
