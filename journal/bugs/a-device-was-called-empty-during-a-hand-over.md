# A device was called empty, and removed, while a claim on it changed hands

- **Found by** a model that tested the core.
- **How it showed.** Two hosts passed a claim back and forth. `device drain` exited with 0, and after some thousands of tries an unforced `device remove` destroyed the claim and reported no loss.
- **Cause.** The heads' counts are read one after another. The receiver's was read before the hand-over, and the giver's after.
- **Fix.** When the counts of a draining device come to 0, the command also reads its table. A word that changes hands is never free, so no order of reading misses it. This works on devices of 0.5.0 too.
- **Not chosen.** The device's count of free blocks is not moved by hand-overs, but it hides blocks that are held past a fallen capacity.
- **Cost.** One reading of [the segments in use](drain-of-a-large-distant-device-is-slow.md) for each look at an empty, draining device.
- **Test.** `test_a_claim_that_the_hosts_counts_miss_keeps_its_device_in_the_pool`. The race cannot be forced from outside, so it zeroes the count in the device's memory.
