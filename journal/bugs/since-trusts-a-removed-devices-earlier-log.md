# `--since` exited with 0 without all of a removed device's log

- **Found by** models that tested the core's fixes.
- **How it showed.** The admin folder had a copy of a device's log. A host was fenced later, and the device was removed. `events --since` listed one of the two fences, and exited with 0.
  It also did with no log at all, if 0.5.0 had removed the device, or no device answered.
- **Cause.** A removed device counted as read if any log of it was there. And an unknown time of removal compared as earlier than any `--since`.
- **Fix.** The removal must be known, and either come before `--since` or be reached by the log. That holds for `--device` and `who` too.
  The time is rounded up to a second, so `device remove` waits for that second before it lets `up` stop the device.
- **The ways forward,** which the message names: copy the log, give a later time, or ask the other devices. An unknown time would fail for ever, so `device remove --force` on a removed device records one.
- **Cost.** The whole log of a device that died also ends before its removal, and cannot be told from a copy, so it fails too. A removal takes half a second more on average.
- **Tests.** `test_a_time_is_not_whole_by_an_earlier_copy…`, `test_a_removal_with_no_time…` and `test_the_log_of_a_device_that_up_stopped…`.
