# A stall of 3 to 4 s in the keeper's restart lost every value

- **Found by** a model that tested the cache.
- **How it showed.** A longer stall lost none.
- **Cause.** The keeper probed the device before and after an accept of 3 s. If both were answered, it took the timeout to mean that there was no offer.
- **Fix.** One accept stands for the whole wait. The keeper gives it up early only after its devices have answered 30 probes in a row. That is a count and not a time, so a pause of the keeper does not end it either.
- **Cost.** None.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_stall_in_the_middle_of_the_next_keepers_accept_costs_no_value`.
