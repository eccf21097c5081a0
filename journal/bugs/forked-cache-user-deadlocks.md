# A forked child that used a cache on two threads deadlocked

- **Found by** a model that tested the clients.
- **How it showed.** With the keeper paused for 0.3 s, a set and a get stopped the whole interpreter for good.
- **Cause.** `get` looked its value's size up with the GIL held, and so waited for the thread that was joining the host, which needed the GIL to check for signals.
- **Fix.** The sizes are looked up without the GIL.
- **Cost.** `get` and `get_many` release the GIL twice. `get_into` still does so once.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_a_forked_child_may_get_while_another_thread_joins`.
