# A set above its host's share shrank another host's cache

- **Found by** a model that tried the pool's own programs.
- **How it showed.** The set failed, and the other cache lost 390 of 900 values.
- **Cause.** A keeper claims block by block, so nobody judged the whole need.
- **Fix.** The need stands as one claim. [Only a demand that can be met evicts](../only-a-demand-that-can-be-met.md) has the design and its costs.
- **Test.** `test_a_set_that_can_never_fit_costs_another_cache_nothing` in `tests/cache/test_cache_demands.py`.
