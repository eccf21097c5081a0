# An old or mistaken cluster.toml changed the quorum

- **Found by** a model that tested the control plane of 0.5.0, and a model that tested the operator's tools of 0.5.0.
- **How it showed.** A restored manager of two took the other out. A manager that had left confirmed a device alone, and a lone one from a backup skipped a device: each lifted a ban. An added manager that was taken out again ended the quorum, and a `device add` that was undone stopped bans and restarts.
- **Cause.** The counts of managers and devices followed any one party's file. A manager also forgot that it had caught up when its count differed for a while.
- **Fix.** Each device shows what its own file lists. Half of the managers shrink the pool only if no device lists more. A device needs a majority or a listed manager. A lone manager reads every device that new memory lists. `split` counts a device only once that has been read, drained or removed. Having caught up lasts as long as the process.
- **Not chosen, or guessed wrong.** Commands to add and remove managers would be cleaner, but are a new interface, and break the documented steps. The first version heeded a device's file only while it answered, so its restart let the old file through.
- **Cost.** From two managers to one, the devices need the new file too, as the runbook already said.
- **Tests.** `OldFile.*`.
