# A late refill made takes evict in an empty pool

**Seen.** Under ASan, `test_a_cache_grows_and_then_replaces_its_oldest[take]` ended two victims at its 17th insert, with seven eighths of the pool free.

**Cause.** Sixteen takes of 2 blocks empty a new reserve. If its refill had then been under way for 6 ms, it counted for nothing and the worker's growth as 0, so that victims would refill the stock instead.
That was meant for races in a nearly full pool, and never looked at how full the pool was.

**Fix.** The rule is deleted. Only [a ceiling](../only-renewing.md) or a share asks takes for victims. A take that finds the stock empty is a claim.

**Test.** `GrowingCache.IsAskedForNoVictimInAnEmptyPoolThoughItsRefillStalls` holds a refill up for 8 ms, and fails with the rule put back. The original failure was not repeated under `--stalls`.
