# Two hosts' caches divide the memory unevenly

**Found by** the model that tested [the fix for a late cache](late-cache-sticks-below-its-share-of-memory.md), which covers `evict=` and not `tenure.cache`.

**How it shows.** Where 512 values fit the budget, a late cache stays at 40 to 104, and one of two that begin together at 8 to 40. Version 0.3.0 gives it 8 in both cases.
In two runs of five, about 490 of its sets failed in the first 5 s; none did in three runs of 0.3.0. With blocks short instead of memory, each has 256.
A program's own `evict=` cache beside a `tenure.cache` stays at 78 blocks. That case is a regression: before workers evicted for memory it had 193.

**Cause.** Not traced. A guess: a keeper that evicts its own values stops being pressed, so its share lapses. No fix was tried.

**Test.** `test_two_hosts_caches_divide_the_memory` is expected to fail. None shows the burst.

**Closed since,** by [the capacity](../capacity.md). A granted block has its memory, so nothing evicts for memory any more, and the expected failures went with that code. Under `overcommit`, writes fail at the budget, as documented.
