# In a rollout, every agent read the whole table

Found by a model that tested the pool under stress.

**How it showed.** A worker ended on each of 254 hosts of a pool of 64 TiB. Their blocks were back after 23 to 27 s, and those of a host that was fenced meanwhile after 13 s.

**Cause.** Each agent found its dead worker's words by reading the table for itself, and each got as much of the device's time as a manager.

**Fix.** [One pass for all sweepers](../one-pass-for-all-sweepers.md). Afterwards the two times were 0.7 and 0.5 s, and the device worked for 0.8 s of CPU in place of 32 to 40.

**Test.** `SweepTest.WorkersThatDieOnManyHostsCostLessThanOneReadOfTheTable`.

On three cores of a machine at a load of 30, the two times were 1.5 and 0.5 s, and at a load of 170 they were 2.2 and 2.1 s. The device's work stayed at 1.0 to 1.5 s, so the scans have not come back.
