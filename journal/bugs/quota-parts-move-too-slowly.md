# A quota's parts do not move in time

**Open,** and no fix has been tried. A model that tested the fixes to quotas found both cases.

| What happens | Cause, by reading | Test that is expected to fail |
|---|---|---|
| With an operator's round trip of 50 ms, an add that fits the quota fails after 10 s, and says that the device does not answer. 0.3.0 refused it as `quota` | A manager undoes each move before the add can use it | `test_an_extent_that_fits_the_quota_is_added_over_a_slow_link` |
| After a drain of the device that has all of a cache at its quota, every set fails for 0.7 s. So it does in 0.3.0 | Not traced | `test_a_cache_at_its_quota_goes_on_storing_while_its_devices_are_drained_in_turn` |
