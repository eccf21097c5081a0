# A restart of the keeper cut a namespace to its smallest open capacity

- **Found by** a model that tested the cache.
- **How it showed.** With users of 128 and 16 MiB, 16 of 100 values were left.
- **Cause.** Every hello fitted its namespaces, and the new keeper knew only of those who had said hello so far.
- **Fix.** A hello names the namespace that has just been opened, and only that is fitted. A keeper that took values over puts even that off for its first 2 s.
- **Cost.** With a new keeper, a program of 0.3.0 that opens a namespace with less capacity only stops it from growing.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_restart_of_the_keeper_does_not_cut_a_namespace_to_its_smallest_capacity`.
