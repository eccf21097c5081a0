# A device's restart made sets evict in an empty pool

- **Found by** a model that tested the cache.
- **How it showed.** One batch during a restart of a second evicted all 128 values, with 97% of the pool free.
- **Cause.** A claim that timed out gave the store the same answer as one that was refused.
- **Fix.** The store is told which it was, and evicts only after a refusal or at a limit.
- **Cost.** Such sets fail, where a few used to succeed by evicting.
- **Test.** `cache_test`, `Store.EvictsNothingWhileClaimsGoUnanswered`, and `tests/cache/test_cache_keeps_values.py`, `test_sets_at_the_start_of_an_outage_evict_nothing_in_an_empty_pool`.
