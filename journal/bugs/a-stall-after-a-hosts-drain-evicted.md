# A short stall soon after a host's drain evicted values

- **Found by** a model that tested the cache.
- **How it showed.** Hosts were drained and undrained in rounds, with a device paused for 1.4 s. Sets evicted up to eight values in a nearly empty pool, and no drain counted them.
- **Cause.** After a drain the cache could not grow for 2 s. That counted as a refusal, and for 5 s after a refusal a claim that gets no answer is taken for another.
- **Fix.** A drain sets no such limit, since the quota binds the host anyway. It costs nothing.
- **A wrong guess** was that the stall hid the next drain from the keeper. But the script failed only from its second round, and passed on the old code with 6 s between rounds.
- **Test.** `test_a_stall_just_after_a_hosts_drain_evicts_nothing`.
