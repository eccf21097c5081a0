# `--since` left out records of that time, and exited with 0

Found by a model that tested the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `events --since 10m` hid a fence of a second ago, on a device whose clock was 15 minutes behind | The age became a moment by the command's clock | It counts back from each device's present time | `SearchByAge.CountsBackOnTheDevicesClock` |
| It left out a device that had just been removed, with only a note | A removed device's log was never required | None. Its test is expected to fail | `test_a_time_is_not_whole_without_a_device_that_was_removed_in_it` |

- **Not chosen.** Always requiring that log would make every later search of the pool exit with 1.
- **Built, and taken out.** Nothing records the time of a removal, so that log was required for any time before `cluster.toml` was last written. Every fresh copy of the file then made searches exit with 1, the runbook's own among them. A fix needs the time of the removal in the policy.
- **Cost.** One more round trip to each device.
