# An add over a slow link timed out, and blamed the device

- **Found by** a model that tested the fixes to quotas.
- **How it showed.** With an operator's round trip of 50 ms, an add that fitted the quota failed after 10 s, and said that the device did not answer. 0.3.0 refused it as `quota`.
- **Cause.** The add [moved the quota's parts](add-moves-no-quota.md), but no manager knew why. Each second one moved them back, and a try took longer than that.
- **Fix.** The add leaves its want on the device, and every round plans with it, whoever runs that. The want names a total, so the extent itself ends it.
  Once one device has refused for its part, the add passes over those whose parts are too small too. After a try of over a second it moves the parts only once, so under a manager of 0.3.0 it is refused as `quota`.
- **Cost.** 16 words of the device's header. The want of an add that gave up keeps its room on that device for 10 s, unless a worker needs it.
- **Test.** `test_an_extent_that_fits_the_quota_is_added_over_a_slow_link` in `tests/faults/test_slow_sweeps.py`. It now has a timeout of 60 s, and without the fix it is refused.
