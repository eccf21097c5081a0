# A log that was removed on a full disk was never made again

- **Found by** a model that tested the operator's commands.
- **How it showed.** No access could be read back, and the device was called healthy.
- **Cause.** The device reserved the new log while it held the old one open, and only printed its failure.
- **Fix.** If there is no room, it empties the removed file first. If it still cannot make a log, it is not ready.
- **Cost.** None.
- **Test.** `tests/commands/test_partial_answers.py`, `test_a_removed_log_makes_room_for_the_next` and `test_a_device_that_cannot_begin_a_new_log_says_so`.
