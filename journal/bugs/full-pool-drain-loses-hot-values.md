# A drain in a full pool lost hot values

- **Found by** a model that tested the new hand-over.
- **How it showed.** With values used in random order, a quarter or more were lost, hot and cold alike. The first fix had been tried only with values that divide a block.
- **Cause.** Values were ordered by their first block, so a neighbour's tail kept each block from coming free. Heirs then evicted what they had just taken, and each such round doubled what was dropped next.
- **First fix.** The order follows values across blocks, so that only a few blocks had to be dropped. But those held hot values as well as cold ones.
- **Second fix.** An heir kept the values of those blocks in its own memory, and stored them last. 2,048 of 2,048 values then stayed, but those missed meanwhile.
- **What failed.** A host that may not grow took values in hand, and never stored them. A model that tested the fix then lost them by calling the drain off, and by restarting the holder. Another saw a device's stall pass for the holder's silence. After those three repairs [three more ways remained](values-in-an-heirs-hand-are-lost.md), and it was taken out.
- **Fix.** The blocks that make way are those whose last use is longest ago, one at first. The first fix had taken the neighbours of the coldest value.
- **Test.** `Will.LosesOnlyAFewColdValuesInAFullPoolWhateverTheOrderOfUse` and `test_a_host_that_has_filled_the_pool_makes_way_for_its_values`.
