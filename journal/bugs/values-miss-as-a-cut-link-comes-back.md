# A holder's shared values miss for a while when its cut link comes back (open)

- **Found by** a model that tested the cache's fixes.
- **How it shows.** A host that was cut off from one device held 300,000 values, and others hit them. For 2 s after the link came back, 139 of 473 single gets missed. Nothing is lost.
- **Cause.** The keeper is back on that device's roll before `HintUpkeep` has published its hints there. Askers then take an empty bucket at its word.
- **Attempts.** None. The keeper would have to enrol after its hints, or take back its declaration that they have moved. Deletes go by the same roll, so the first is no small change.
- **Test.** `test_values_hit_while_their_hints_come_to_a_device_that_is_in_reach_again`, an expected failure.
- **Also seen.** In one of three runs with threads held up at random, some of the 512 keys of that test missed in every pass for 30 s while the link was still cut. The cause was not found, and the test counts that as its failure too.
