# A woken worker wipes a restored device (open)

**Found by** the model that tested recorded histories. Version 0.3.0 has it too.

**How it shows.** A worker that connected after the snapshot is paused during the restore, and the agents restart. The device serves on, and other hosts claim. When the worker wakes, every host gets `Fenced`.

**Cause.** The worker shows a signed mark from the lost past, and a device that is behind a mark starts again as a new one, however late that is. Holders are told, and no block is held twice.

**Not tried.** Once the doubt has ended, a worker's mark could fence only its host, as its count of answers does. But that mark may be the only sign of the restore, for holders with the library of 0.3.0 and for a lost ban.
Ending the memory is the safe side.

**Test.** `test_a_worker_that_wakes_long_after_a_restore_costs_no_other_host_a_later_claim` is expected to fail.
