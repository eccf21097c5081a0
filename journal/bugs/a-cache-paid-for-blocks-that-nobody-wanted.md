# A cache paid twice for one block, and once for a hopeless set

- **Found by** a model, by reading, after chance failures under holds.
- **How it showed.** A cache gave up 8 blocks, and then 1 more. Separately, a set that could never fit cost another cache a block if its claim had timed out.
- **Cause.** A released block counts as held until the accesses to it have ended, and a keeper's probe is one. And the keeper's claim in the background did not state the value's size.
- **Fix.** Blocks that wait to be released count as paid. A value's stated size stands until claims work again.
- **Test.** `Debt.NoListenerIsAskedAgainForABlockThatItIsStillReading`. The second fix has none.
