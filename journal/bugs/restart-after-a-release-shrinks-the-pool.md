# A restart soon after a large release halved the pool

**Found** by a model that tested 0.5.0's devices. The total fell from 3,835 blocks to about 1,770 for a second or two, and another host's cache was evicted.

**Cause.** Metadata was measured as the file's bytes less the arena's. Between the end of the recount and the end of its sweep, the last server's free chunks were in the first and not in the second.

**Fix.** The figure from the start stands until the sweep has ended. A store that finds no memory meanwhile sweeps some itself; that part was only read, and no test forces it.

**Cost.** None known.

**Test.** `CountTest.SaysSoForAsLongAsItsFileHasMemoryThatItHasNotCounted` covers the device's half. The whole needs 8 GiB to show, and was checked only with the finder's script.
