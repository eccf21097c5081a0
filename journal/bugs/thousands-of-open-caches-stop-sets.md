# 8,190 open caches with a capacity stopped a process's sets

- **Found by** a model that tested the clients, as a lead. The model that mended the cache confirmed it.
- **How it showed.** With 8,200 of them open, the process never met the next keeper, and its sets failed for good.
- **Cause.** A hello lists one capacity for each open cache, and a message holds 128 KiB.
- **Fix.** It lists each namespace once. Opening an 8,190th namespace with a capacity is a bad argument, which leaves the others alone. Hellos in several parts would need a verb that a keeper of 0.3.0 hangs up on.
- **Cost.** None.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_thousands_of_open_caches_with_a_capacity_stop_no_set` and the next.
