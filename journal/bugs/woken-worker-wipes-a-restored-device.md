# A woken worker wipes a restored device

**Found by** the model that tested recorded histories. Version 0.3.0 has it too.

**How it shows.** A worker that connected after the snapshot is paused during the restore, and the agents restart. The device serves on, and other hosts claim. When the worker wakes, every host gets `Fenced`.

**Cause.** The worker shows a signed mark from the lost past, and a device that is behind a mark starts again as a new one, however late that is. Holders are told, and no block is held twice.

**Fix.** Once a worker has been let in since the restore, [a lost mark fences only its own host](../testimony.md#late-marks). That was unsafe while such a mark could be the only sign of a lost ban,
or of another worker's lost answers. [The quorum](../quorum.md) and testimony now cover those.

**Tests.** `wakes_long_after_a_restore` in `test_restores.py`; `LateMark`, and `Copies.AWorkersMarkFromTheFuture...`.
