# A drain in a full pool lost hot values

- **Found by** a model that tested the new hand-over.
- **How it showed.** With values used in random order, a quarter or more were lost, hot and cold alike. The first fix had been tried only with values that divide a block.
- **Cause.** Values were ordered by their first block, so a neighbour's tail kept each block from coming free. Heirs then evicted what they had just taken, and each such round doubled what was dropped next.
- **Fix.** The order follows values across blocks. Heirs evict only for the values of the blocks that are about to be dropped. A cache whose values lie scattered over many blocks each still needs more room, and may lose more.
- **Test.** `Will.LosesLittleInAFullPoolWhateverTheOrderOfUse`.
