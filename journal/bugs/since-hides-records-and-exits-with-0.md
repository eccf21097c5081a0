# `--since` left out records of that time, and exited with 0

Found by a model that tested the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `events --since 10m` hid a fence of a second ago, on a device whose clock was 15 minutes behind | The age became a moment by the command's clock | It counts back from each device's present time | `SearchByAge.CountsBackOnTheDevicesClock` |
| It left out a device that had just been removed, with only a note | A removed device's log was never required | The policy records when it was removed, and its log is required for any earlier time | `test_a_time_is_not_whole_without_a_device_that_was_removed_in_it` |

- **Not chosen.** Always requiring that log would make every later search of the pool exit with 1.
- **Built, and taken out.** Nothing records the time of a removal, so that log was required for any time before `cluster.toml` was last written. Every fresh copy of the file then made searches exit with 1, the runbook's own among them.
- **Where the time is kept.** Programs of 0.5.0 refuse a new key in `cluster.toml`, a new setting in `policy.json`, and a `duty` above 2. They do keep and spread a device's `suspended_until`, which a removed device has no use for. So that holds the time, under the counter of the removal.
- **A wrong guess** was that nobody writes that word afterwards. A manager with the old file still reached the removed server, and dated the next suspension there. Removed devices are now left out of that.
- **The runbook's example** asked for the last 10 minutes, in which the same page had removed a device, from a folder without its log. The true answer to that is 1. It now asks from the start of its incident.
- **No time is known** for a removal by 0.5.0, or if a manager of 0.5.0 dates a suspension there. The command then names the device and exits with 0, as it did.
- **Cost.** One more round trip to each device.
