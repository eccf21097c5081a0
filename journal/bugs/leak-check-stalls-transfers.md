# A leak check stalled every transfer

Found by a model that tested the device.

With 64 hosts, the slowest write of one block took 550 to 910 ms during `tenure check`, against 4 to 12 ms. Each agent's answer borrowed 16.5 MiB.
The cause, the fix and the test are those of [the notices](notices-starve-a-healthy-device.md). Afterwards that write took 1 ms, with or without a check.
