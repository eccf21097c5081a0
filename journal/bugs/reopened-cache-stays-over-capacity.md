# A namespace that was opened again with less capacity stayed large

- **Found by** a model that tested the clients.
- **How it showed.** It held 128 MiB under a capacity of 16 MiB, for good.
- **Cause.** The open was told on a new connection, while the old one still stated the larger capacity.
- **Fix.** Opens and closes are told at once, on the connection that holds the process's capacities.
- **Cost.** Closing a cache that has a capacity sends the keeper a message.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_a_namespace_that_is_opened_again_with_less_capacity_shrinks`.
