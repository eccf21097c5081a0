# A stall of over 30 s in the keeper's restart loses every value

- **Found by** a model that tested the cache. **It is open.**
- **How it shows.** A device falls silent while the next keeper accepts the last one's blocks. If it answers after 32 s, the cache is empty.
- **Cause.** [The accept stands for 30 s](short-stall-in-keeper-restart-loses-all.md), and the keeper then starts empty.
- **Test,** expected to fail: `tests/python/test_open_cache.py`, `test_a_long_stall_in_the_next_keepers_accept_costs_no_value`.
