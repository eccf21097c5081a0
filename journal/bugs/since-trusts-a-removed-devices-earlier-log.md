# `--since` exits with 0 on an earlier copy of a removed device's log (open)

- **Found by** a model that tested the core's fixes.
- **How it shows.** The admin folder has a copy of a device's log. A host is fenced later, and the device is removed. `events --since` lists one of the two fences, and exits with 0. With no copy it exits with 1. The finder also once saw it exit with 0, with a note and no copy, while no device answered.
- **Cause.** A removed device counts as read if any log of it is there. That log's end is not compared with the time of the removal.
- **Attempts.** None. The whole log of a device that died also ends before its removal, so that comparison alone cannot tell the two apart.
- **Test.** `test_a_time_is_not_whole_by_an_earlier_copy_of_a_removed_devices_log`, an expected failure.
