# A late cache stuck below its share of the memory

**Found by** the model that tested [evicting for memory](only-shares-made-room-in-memory.md), which had caused it.

**How it showed.** A cache that began at 50 inserts a second, beside one that had used up the budget, stayed at 45 blocks of its share of 192.

**Cause.** After a failed write, a worker goes by its own readings, and takes its blocks to be full. With small values it never saw room for one more, though the managers had made it.

**Attempts that failed.** Counting such a worker as denied did little, since the managers already saw room for its want. Always trusting a larger share mended it, but a neighbour with hardly written blocks then fell from 3,000 to 63 again.

**Fix.** A worker goes by a share of the memory that is above what it holds, from 1 s after its failed write. If a write then fails, it goes by its readings for 60 s.

**Cost.** Beside such a neighbour, one more burst of failed writes a minute, and it is asked for more blocks in vain.

**Left.** A cache of small values still stays small beside a firm host that has nearly all the memory: 30 to 70 values of 4 KiB where 1,539 fit. Before it evicted for memory it kept 124, or with no manager filled up and then failed every write.
A fix needs the bytes that a worker has written. `test_small_values_fill_the_memory_that_another_host_leaves` is expected to fail.

**Test.** `test_a_slow_cache_that_comes_late_gets_its_share_of_the_memory` fails without the fix.

**Closed since,** by [the capacity](../capacity.md). A granted block has its memory, so nothing evicts for memory any more, and the expected failures went with that code. Under `overcommit`, writes fail at the budget, as documented.
