# A run above the quota cost a cache values

- **Found by** a model that tried the pool's own programs.
- **How it showed.** A host with a quota of 8 blocks asked for runs of 64, and another host lost 26 of 250 values.
- **Cause.** A wish for a run named no host, so no quota was checked.
- **Fix.** It names its head, and is judged like a claim. [Only a demand that can be met evicts](../only-a-demand-that-can-be-met.md) has the design and its costs.
- **Test.** `test_a_run_above_the_quota_costs_a_cache_nothing` in `tests/cache/test_cache_demands.py`.
