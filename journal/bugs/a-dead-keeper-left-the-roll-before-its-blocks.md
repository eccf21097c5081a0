# A deleted value hit just after its keeper was killed

**Found** by the cache's simulation (`--rules`, seed 37), with the first version of the one order of victims. Host 1 got a value 1.2 ms after host 0's delete of it had succeeded, and 2.3 ms after host 1's keeper was killed. The new order only moved the seed: 0.6.0 has the fault too.

**Cause.** The agent first fences a dead worker's slot, and then sweeps its blocks. The device took the keeper off the roll at the first step, so the delete asked nobody. But a sibling's load with a permit is judged by the block's word alone, so the host's users could load until the second. Those that had not yet noticed the keeper's end did.

**Fix.** A keeper stays on the roll while its slot has blocks. A delete in that time returns `None`, for as long as the sweep takes. Rejecting loads from a fenced slot's blocks would do too, but costs every load a look at another record.

**Test.** `Letters.TheRollHasADeadKeeperForAsLongAsItsSiblingsCanLoadItsBlocks`.
