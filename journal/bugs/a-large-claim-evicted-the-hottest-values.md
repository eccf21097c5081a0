# A large claim evicted a cache's hottest values

- **Found by** a model that tried the pool's own programs.
- **How it showed.** A scattered claim of 64 blocks cost 38 to 46 of the 100 values that had just been used, while over 800 unread ones stayed.
- **Cause.** The release request named the first blocks of the ledger on the claim's device, though any there would do.
- **Fix.** The request also names that device's range, and the keeper gives its coldest blocks in it. [Only a demand that can be met evicts](../only-a-demand-that-can-be-met.md) has the design and its costs.
- **Test.** `test_a_large_claim_costs_a_cache_its_coldest_values` in `tests/cache/test_cache_demands.py`.
