# An heir that was drained between two gives cost values that had room

- **Found by** the drains' ledger, in 2 runs of 21, before any release had it.
- **Cause.** A parcel on two devices is two gives. If the second was refused, every value that lay on both was dropped.
- **Fix.** The giver gives the rest to another heir, and the first [forwards its part](../giving-blocks.md#what-failed).
- **Test.** `test_an_heir_that_is_drained_between_two_devices_gives_forwards_its_part`.
