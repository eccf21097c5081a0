# A restart of the keeper lost every value if the host's inbox was full

- **Found by** a model that tested the cache.
- **How it showed.** With 256 offers waiting for half a second, none of 100 values was kept.
- **Cause.** The keeper took the first refusal of its give as final.
- **Fix.** It tries for 30 s. It also waits out an outage before it gives, so that its offer stands for 63 s and no longer for 90. And it keeps an index whose values are all empty, which it used to drop for having no block to give.
- **Cost.** Stopping can take 30 s. An inbox that stays full for longer still costs the values.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_stopping_keeper_waits_for_room_in_its_hosts_inbox` and `test_empty_values_outlast_a_restart_of_the_keeper`.
