# An insert was refused for a device that answered, but was still late

- **Found by** the script of [an earlier bug](short-stall-refuses-an-evicting-insert.md), which failed 12 of 27 runs on busy cores. No release had it.
- **How it showed.** An insert was refused as `full` after three victims, with 1,020 left to evict. Its device had been paused for 0.2 s.
- **Cause.** A device that stalls twice [stays late](../one-rule-for-lateness.md) until it has been well for 2 s. An insert waited only for the first 500 ms of a lateness. `9ec75a6a` had mended the same mistake for plain claims.
- **Wrong guess:** that the device was starved of CPU for the rest of the 500 ms. The scheduler's counts showed that no thread of it had waited over 0.05 s.
- **Fix.** Before an insert is refused, it has the late devices probed at once, and any answer ends their lateness. It waits for one that has been silent for under 500 ms.
- **Cost.** Such a device is used again until its next overdue reply. That happens only where an insert would have been refused.
- **Test.** `Insert.GetsItsVictimsBlocksFromADeviceThatAnswersButIsStillLate`. The script passed 12 of 12 runs, six at a time on two cores, and the five tests of an ailing device on shaped links passed.
