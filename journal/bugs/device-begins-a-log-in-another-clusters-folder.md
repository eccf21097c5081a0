# A device began a log in another cluster's folder

- **Found by** a run of CI under ThreadSanitizer.
- **How it showed.** A running device's folder was deleted, and another cluster's was put at its path. The device began a log there, in place of any that the other had.
- **Cause.** It knew the folder only by its path. A manager saved its policy in the same way.
- **Fix.** Both hold their folder open. If the path leads to another, they write there only if that has this pool's keys, as a restored copy does. Otherwise they say that they are not ready.
- **Cost.** A device whose whole folder is gone no longer makes it again for its log.
- **Tests.** In `tests/commands/test_up_endings.py`, those with `takes_its_folders_path` and `replaces_its_folder`.
