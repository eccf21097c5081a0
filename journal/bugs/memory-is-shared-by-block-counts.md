# The managers share backing memory by counts of blocks

Found by a model that tested [the fix for the budget](cache-sticks-at-the-memory-budget.md). Version 0.3.0 has it too.

- **How it shows.** Beside a cache of full blocks at the budget, a listener with 3,000 blocks of 4 KiB each is asked for blocks, which frees next to no memory.
- **Cause.** Nobody knows whose blocks have the memory, so the debt falls on the host with the most blocks.
- **What helped.** The cache now [evicts by itself](only-shares-made-room-in-memory.md), so its writes stop failing, and the requests end. The listener kept 2,686 to 2,979 blocks, where it had kept 246 to 527.
- **What a fix would need.** Devices would count each head's bytes on the path of every store, and across hand-overs and restarts, and the managers would divide bytes as well as blocks. That was not tried.
- **Test,** expected to fail: `ExpectedToFailTheDebtFallsOnTheBlocksThatHaveTheMemory` in `src/daemons/manager/water_level_test.cc`.

**Closed since,** by [the capacity](../capacity.md). A granted block has its memory, so nothing evicts for memory any more, and the expected failures went with that code. Under `overcommit`, writes fail at the budget, as documented.
