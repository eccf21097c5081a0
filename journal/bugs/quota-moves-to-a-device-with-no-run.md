# A quota moved to a device that had no run

- **Found by** a model that tested evicting, quotas and refusals.
- **How it showed.** A run of 400 that fitted the quota and one device was refused for good, as `quota`.
- **Cause.** The worker and the managers both judged room by free counts.
- **Fix.** A device that refuses a run for the quota has that run, so the worker names it. [Moving a quota](../moving-a-quota.md) has the design.
- **Cost.** None.
- **Test.** `tests/room/test_quota_moves.py`, `test_a_quota_moves_to_the_device_that_has_the_run`.
