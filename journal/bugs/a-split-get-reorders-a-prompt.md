# A prompt that another host had loaded was evicted from its middle

- **Found by** a model that tested the connectors of 0.5.0.
- **How it showed.** In 37 to 88 of 300 prompts of 48 MiB.
- **Cause.** A long get is split among threads, and the holder used the keys in the order in which their letters came.
- **Fix.** Such a get ends by touching all its keys in order.
- **Cost.** One more letter each way, for which nobody waits.
- **Test.** `test_a_get_that_threads_share_uses_its_keys_in_order`.
