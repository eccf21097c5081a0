# A command in a backup takes a moved folder's memory

- **Found by** a model that tested the fixes to the commands and the managers.
- **How it showed.** A stopped device's folder was copied and then renamed. After `tenure events` in the copy, the device started empty, and its claims were fenced. `ce9eb04` loses them even without the copy.
- **Cause.** `load_config` reports a move, so the first copy that any command reads becomes the home.
- **Fix.** Open, and not tried: it was found too late to test a fix. Keep the folder's inode in the home note, and let the folder that matches it win.
- **Cost.** None yet.
- **Test.** `test_reading_a_backup_leaves_a_moved_folder_its_memory`, which is expected to fail.
