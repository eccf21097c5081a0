# A keeper that started in an outage gave up after 10 s

- **Found by** a model that tested the cache.
- **How it showed.** With every device silent, the next keeper exited after 10 s, though the manual says that it waits 60 s. Unless something started another, the last keeper's offers lapsed with all their values.
- **Cause.** A worker needs one device to join its agent, and the keeper joined with the default timeout. Only its accepts waited longer.
- **Fix.** While an earlier keeper's index is there, it goes on trying for 60 s, unless it is told to stop.
- **Cost.** A keeper whose agent is gone, and that finds such an index, reports each failure and exits after 60 s, not 10.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_keeper_that_starts_in_an_outage_waits_for_the_last_ones_values`.
