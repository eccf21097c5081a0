# The log commands silently left out a removed device

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** After a forced removal, `events` showed none of the losses, and the audit passed without that device's history.
- **Cause.** `devices_of` dropped removed devices.
- **Fix.** They read its log if it is on this machine, and otherwise say that they leave it out.
- **Cost.** None.
- **Test.** `tests/commands/test_partial_answers.py`, `test_a_removed_devices_log_is_read_or_named`.
