# Faults of the commands that are left open

Found by a model that read the journal. None has a script, and none was fixed.

- **A logout under `up` can remove the memory's file, and the next restart then loses every claim.** The device says so and `health` lists it, and `keys rotate` now refuses to restart
  such a device. A file with no name cannot be linked again, and a device refuses a copy of its memory by design. `up` could hold the file open and hand it to the next device. That was not built: removing the file
  is also how an operator, and the runbook's example, gives a device new memory, and `up` cannot tell the two apart.
- **While a manager of 0.2.0 runs, a drain, a removal or a rotation is unsafe.** A pool goes from one release to the next, so the commands of 0.4.0 should never meet one, and no code was added for it.
- **The leak check calls a release that is stuck for over 10 s a leak.** The worker would have to list the blocks that it is releasing. This was not tried.
- **Any account that can open the cluster's folder can lock it,** and `up` then says that the cluster is already up. This was not tried either. The same lock on `/dev/shm` [no longer hangs anything](up-on-a-full-tmpfs-stops-the-pool.md).
