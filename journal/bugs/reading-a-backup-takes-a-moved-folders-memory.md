# A command in a backup took a moved folder's memory

- **Found by** a model that tested the fixes to the commands and the managers.
- **How it showed.** A stopped device's folder was copied and then renamed. After `tenure events` in the copy, the device started empty, and its claims were fenced. `ce9eb04` loses them even without the copy.
- **Cause.** `load_config` reported a move, so the first copy that any command read became the home.
- **Fix.** Only a running `up` needs that report, so none is made without one. Otherwise the first daemon to start settles which folder has the memory. Keeping the folder's inode was considered, but it would not have helped a move to another file system.
- **Cost.** Until a daemon has started in a moved folder, a new cluster at its old path is refused.
- **Test.** `tests/commands/test_up_endings.py`, `test_reading_a_backup_leaves_a_moved_folder_its_memory`.
