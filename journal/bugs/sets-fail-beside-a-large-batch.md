# Sets failed in a healthy cache while other sets had its room

- **Found by** a model that tested the clients.
- **How it showed.** Four processes each stored 256 MiB in a cache of 512 MiB, and every set of two of them failed.
- **Cause.** A batch reserves up to 256 MiB, a reservation cannot be evicted, and the keeper said at once that there was no room.
- **Fix.** Such a request waits, and waiting ones are served oldest first. When its time is up and a writer still runs, the user is told to ask again, and keeps its turn. Smaller batches would only have raised the number of writers that it takes.
- **Cost.** A set may take longer than its timeout where it used to fail. The keeper wakes every 2 ms while one waits.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_sets_take_turns_with_a_batch_that_has_all_the_room` and the next.
