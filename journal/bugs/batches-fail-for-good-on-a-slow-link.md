# On a slow link, a cache near its capacity failed every large batch

- **Found by** a model that tested the clients.
- **How it showed.** With round trips of 10 ms, a cache of 1 GiB took three batches of 256 MiB and then none.
- **Cause.** Near its limit the keeper has no reserve, so it made 128 claims one after another. Its user gave up first, and the blocks were freed again.
- **Fix.** The keeper answers with what it has after a quarter of the user's timeout, or 0.25 s. It claims the blocks of one large value together, in batches that double while they are granted.
- **Cost.** None measured.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_large_value_costs_no_round_trip_for_each_block` and the next.
