# Under `up`, a logout and a device's restart lost every claim

- **Found by** a model that read the journal.
- **How it showed.** systemd removes a user's files in `/dev/shm` at a logout. The device served on, and its next server started empty.
- **Cause.** Only the device held the file open. A file with no name cannot be linked again, and a device refuses a copy of its memory by design.
- **Fix.** `up` holds each memory open, and passes the descriptor to the next server if the path has no file. A link to `/proc/PID/fd` at that path would have needed no option, but could lead to a stranger's file once `up` had ended.
- **Cost.** Under `up`, removing the file no longer gives a device new memory: an empty file in its place does. The memory still ends with `up`.
- **Test.** `tests/commands/test_up_endings.py`, `test_under_up_claims_outlast_a_removed_memory_file_until_another_is_made`.
