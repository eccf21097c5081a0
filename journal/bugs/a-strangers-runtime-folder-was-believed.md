# Commands and workers believed a stranger's runtime folder

- **Found by** a model that tested the guards, as two bugs.
- **How it showed.** Another account made `/dev/shm/tenure-HASH` first. With a `pids` file there, root's `down` and `host replace` killed any process, and a FIFO hung them. With a pool there, a private cache of the cluster joined it, gave it values and took its values.
- **Cause.** Only daemons looked at the folder's owner.
- **Fix.** `cluster::Accounts` has the one rule. Lists and notes are read through a descriptor of the folder, and ignored unless both it and the file are trusted. `down` removes nothing of a stranger's. Workers and caches check the folder after each connection and each mapping of the index, before they use it. No umask lets all accounts write in what a command makes.
- **Rejected.** `SO_PEERCRED` alone: a keeper on demand may run as any account that may join, and the index is a file. The check is left out where no folder above is writable by all, as for `/run/tenure`, whose agent need not own the cluster's folder.
- **Cost.** One `lstat` for each connection. Root can no longer `down` another account's cluster once its folder has been deleted; that account can.
- **A tester of the fix found** that it took a service account for a stranger, where root owned the folder and `runtime` was set. The owners of `cluster.toml` and `keys` now count too.
- **What remains.** A program that names only a socket has nothing to compare with, so it trusts the first owner that it meets there.
- **Test.** `tests/commands/test_other_accounts.py`, which failed before.
