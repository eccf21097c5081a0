# Takes never evicted when backing memory was full

- **Found by** a model that tested the earlier reports.
- **How it showed.** `take(evict=)` ended no claim, and every write failed.
- **Cause.** A share binds a lone worker only if it evicts, and a take said so only after its first victim. The share also left no memory for the reserve's blocks.
- **Fix.** A take reports its `evict` at once. Shares leave [4% of a spent budget](cache-sticks-at-the-memory-budget.md) free, which is what it costs. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_takes_replace_old_claims_when_backing_memory_is_full`.
