# An extent that another device granted cost a cache values

- **Found by** a model that tried the pool's own programs.
- **How it showed.** Six contiguous extents were granted, and a cache on the other device lost 5 to 7 of 63 values.
- **Cause.** The add left a wish for a run on each device that had none.
- **Fix.** An add leaves no wish. [Only a demand that can be met evicts](../only-a-demand-that-can-be-met.md) has the design and its costs.
- **Test.** `test_an_extent_that_another_device_grants_costs_a_cache_nothing` in `tests/cache/test_cache_demands.py`.
