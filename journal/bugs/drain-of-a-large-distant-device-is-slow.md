# The drain of a large, distant, empty device overran its `--wait`

- **Found by** a model that tested [the reading of the table](a-device-was-called-empty-during-a-hand-over.md), which caused it.
- **How it showed.** At a round trip of 0.2 s, 8 TiB took 24 s in place of 5, and 64 TiB had not ended after 145 s.
- **Cause.** The table takes a round trip for each MiB. A drain read it three times and an undrain once, and a reading was given up after 30 s.
- **A first fix** read it only to call the device empty. That left a round trip for each 256 GiB: 8 TiB took 12 s.
- **Fix.** That look reads the segments' counts of used blocks, in one request, and then only the segments in use. No hand-over changes those counts, and on a draining device they only fall. 8 TiB and 64 TiB now both take 5.5 s, which are the round trips of the change itself.
- **Cost.** Blocks that await a sweep count as used, so their segments are still read.
- **Test.** `test_an_empty_devices_table_is_not_read_to_drain_or_undrain_it`.
