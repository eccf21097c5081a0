# A small `log_size` passed until a restart

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** Every command took 2 MiB, and the device then refused to start.
- **Cause.** Only the log's writer knew the limits.
- **Fix.** The configuration's reader checks them.
- **Cost.** None.
- **Test.** `tests/commands/test_membership_checks.py`, `test_a_log_size_that_the_device_would_refuse_is_refused_at_once`.
