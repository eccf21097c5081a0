# A move to another file system lost bans, and `up` could restart nothing

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** After `mv pool /other/disk/`, a confirmed ban was gone at the next `up`, and an agent that died stayed dead.
- **Cause.** Such a move is a copy and a removal, so the supervisor's handle on the folder led nowhere, and it kept the old path. Managers made that path again, saved there, and confirmed.
- **Fix.** Whoever loads the configuration at a new path, while the old one has none, rewrites the runtime folder's `home` note, and the supervisor follows that. A manager does not save inside a cluster's folder that has lost its `cluster.toml`, so it confirms nothing until it runs at the new path. The first form of the fix waited for the old folder to be deleted, but a daemon that makes a file again can keep it from that.
- **Cost.** Until a command or a worker uses the new path, nothing can know it, and the log lacks the records of that time. [Daemons restart meanwhile](up-restarts-nothing-without-its-folder.md).
- **Test.** `tests/commands/test_up_endings.py`, `test_up_follows_its_folder_to_another_file_system` and the next.
