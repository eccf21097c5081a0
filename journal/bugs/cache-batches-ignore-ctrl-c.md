# A cache's batches ignored Ctrl-C until their timeout

- **Found by** a model that tested the clients.
- **How it showed.** With the device paused, a batch of two ended after 5.8 s, and a batch of one at once.
- **Cause.** All but a batch's last access are asynchronous, and nothing could end those.
- **Fix.** The accesses to runs hand out a `stop` function, as claims do. The batch asks `interrupted` every 100 ms while it waits, and then calls them.
- **Cost.** One allocation for each small value of a batch.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_ctrl_c_ends_a_batch_that_waits_for_a_device`.
