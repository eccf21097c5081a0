# The wipe of a deleted value made the next set evict

- **Found by** a model that tested the cache. 0.5.0 has no wipes, and does not have it.
- **How it showed.** A namespace that just fitted deleted a value of 256 to 292 KiB and set another of that size. A third was evicted.
- **Cause.** A round of wiping took 256 KiB of the freed run. The rest was too short for the set to use, so the set lacked more than was coming back, and did not wait.
- **Fix.** A round splits a piece only if both parts have at least 256 KiB, which any set uses.
- **Not chosen.** Sets could wait for any wipe. But rounds follow each other without a pause, so a large set would fail beside many small deletes.
- **Cost.** A round can store up to 512 KiB.
- **Test.** `Wiping.LeavesNoSliverThatMakesASetEvict`.
