# The drain of a large, distant, empty device overran its `--wait`

- **Found by** a model that tested [the reading of the table](a-device-was-called-empty-during-a-hand-over.md), which caused it.
- **How it showed.** At a round trip of 0.2 s, 8 TiB took 24 s in place of 5, and 64 TiB had not ended after 145 s.
- **Cause.** The table takes a round trip for each MiB. A drain read it three times and an undrain once, and a reading was given up after 30 s.
- **Fix.** Only the look that calls the device empty reads it, and that may take 10 minutes while the device answers.
- **Cost.** That one reading can still pass `--wait`, by a round trip for each 256 GiB. To stop it would fail the drain of an empty device, and to leave it out lost a claim.
- **Test.** `test_an_undrain_does_not_read_the_table`.
