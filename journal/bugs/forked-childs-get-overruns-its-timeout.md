# A forked child's first call overran its timeout

- **Found by** a model that tested the clients.
- **How it showed.** With the device paused, a get with `timeout=0.1` took 3 s.
- **Cause.** The child joins the host in its first call, with the time limits of an open.
- **Fix.** Each step of that join waits one `timeout`. The background thread goes on with it.
- **Cost.** An impatient child's first calls may miss.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_a_forked_childs_first_call_keeps_to_its_timeout`.
