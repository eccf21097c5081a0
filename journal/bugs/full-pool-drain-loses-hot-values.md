# A drain in a full pool lost hot values

- **Found by** a model that tested the new hand-over.
- **How it showed.** With values used in random order, a quarter or more were lost, hot and cold alike. The first fix had been tried only with values that divide a block.
- **Cause.** Values were ordered by their first block, so a neighbour's tail kept each block from coming free. Heirs then evicted what they had just taken, and each such round doubled what was dropped next.
- **First fix.** The order follows values across blocks, so that only a few blocks had to be dropped. But those held hot values as well as cold ones.
- **Fix.** An heir keeps the values of those blocks in its own memory, and stores them last. 2,048 of 2,048 values then stay. Shared deletes return `None` while any is in hand, so none can come back after a delete.
- **Cost.** Those values miss until the drain ends, and are lost if the heir's keeper ends or is drained meanwhile. If other hosts take the freed blocks, or 64 MiB in hand free none, the coldest blocks are still dropped.
- **What failed.** At first a host that may not grow took values in hand, and never stored them. The ledger test showed that at once. A model that tested the fix then lost them by calling the drain off, and by restarting the holder. The heir now stores them of its own accord: `test_an_heir_stores_what_it_has_in_hand_when_the_drain_is_called_off`. A third model saw a device's stall pass for the holder's silence, so that clock now stands while no device answers. That has no test: the one written for it passed without the fix.
- **Test.** `Will.LosesNothingInAFullPoolWhateverTheOrderOfUse` and `test_a_host_that_has_filled_the_pool_makes_way_for_its_values`.
- **Open.** `test_gets_hit_throughout_a_drain_in_a_pool_with_no_free_block` is expected to fail. A get reads a device, and a copy needs a free block, so only a hand-over of the blocks themselves could mend that.
