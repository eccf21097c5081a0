# Blocks past the capacity were counted wrongly, both ways

**Found** by a model that tested 0.5.0's devices.

- A capacity fell from 388 to 209 with 155 unwritten blocks held past it. The device granted 209 more, and over 60 writes failed.
- After an upgrade from 0.4.0, 1,000 blocks with 8 KiB in each left no block free in a budget of 1 GiB.

**Cause.** Every such block counted as what it had written, though some had been promised all their memory. And a block with two pages counted as wholly written, since its index might be freed while it was read.

**Fix.** A block below the highest capacity since the last overcommit counts in full. Any other counts as its pages, and its index is held as in a recount.
At first a restarted device worked that mark out from the last server's figures. If both kinds were held, it took the present capacity for it, and a model that tested the fix saw writes fail.
The superblock now keeps the mark, and only memory from 0.5.0 is guessed at. `CapacityTest.ARestartTellsPromisedBlocksFromOvercommittedOnes` shows it.

**Cost.** After a fall, nothing is granted until what is held fits, so one insert may evict many.

**Tests.** `CapacityTest.ABlockThatWasPromisedItsMemoryCountsInFullPastAFallenCapacity` and `ABlockThatWasPromisedNothingCountsAsThePagesThatItHas`.
`BlocksThatWereGrantedAroundALoweredBudgetCanAllBeWritten` demanded the wrong grant. It now takes its first blocks under overcommit.
The simulation's witness had the old rule too. That was missed at first, and failed 1.6% of seeds.
