# A draining device that stood still halved a cache on another device

- **Found by** holding up threads at random under `test_a_cache_keeps_its_part_of_a_quota_while_its_sibling_lies_on_a_draining_device`. A cache of 300 blocks fell to 148 in one insert.
- **Cause.** A manager leaves a device out of a round after 250 ms. It then forgot whose the blocks on a draining one were, and divided the rest of the quota evenly: [the earlier bug](drain-under-a-quota-shrinks-a-sibling.md) again, for a moment.
- **Wrong guesses.** That the shares had lapsed, or that the cache's own device was late. Pausing the manager or that device for 0.9 s cost nothing. Pausing the draining one gave 148.
- **Fix.** A draining device keeps its last counts for 30 s, as the others do.
- **Test.** That test's case with a paused device, which failed before.
