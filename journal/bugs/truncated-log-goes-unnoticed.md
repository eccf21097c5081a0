# A log that was emptied in place went unnoticed

- **Found by** a model that tested the device.
- **How it showed.** After a truncation, as by logrotate, no command could read the log, and `health` was clean.
- **Cause.** The device compared only the file's name and inode.
- **Fix.** It checks the size and the header too, sets such a file aside, and starts a new one.
- **Cost.** One small read a second.
- **Test.** `tests/commands/test_partial_answers.py`, `test_a_log_that_is_emptied_in_place_is_begun_again`.
