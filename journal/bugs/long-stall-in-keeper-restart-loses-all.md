# A stall of over 30 s in the keeper's restart lost every value

- **Found by** a model that tested the cache.
- **How it showed.** A device fell silent while the next keeper accepted the last one's blocks. When it answered after 32 s, the cache was empty.
- **Cause.** Each keeper waited 30 s, whether or not that kept anything else from being served.
- **Fix.** While all of the cache's devices are silent, each waits 60 s, which is as long as the offers stand. If some answer, the limit stays, so that their values are served again. Serving those at once and adopting the others' blocks later was weighed. It needs a fourth state of a block in eviction, probes and the next hand-over, and would still end at 60 s.
- **Cost.** With the whole pool out of reach, stopping a keeper takes 60 s, not 30.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_stall_in_the_middle_of_the_next_keepers_accept_costs_no_value` and the next.
