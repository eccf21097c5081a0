# `host drain` gave up when a device restarted

- **Found by** a model that tested the operator's commands.
- **How it showed.** It ended at once with 1, and said that the host held 0 blocks.
- **Cause.** The wait counted only the devices that answered.
- **Fix.** It waits for all of them, and says so if one is missing.
- **Cost.** None.
- **Test.** `tests/commands/test_membership_checks.py`, `test_a_drain_waits_for_a_device_that_restarts`.
