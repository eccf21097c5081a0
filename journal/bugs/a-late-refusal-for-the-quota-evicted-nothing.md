# A cache at its quota failed every set while one device was distant

- **Found by** a model that tested the cache behind proxies. 0.5.0 has it too.
- **How it showed.** With a round trip of 300 ms to one of two devices and the default timeout, every set failed, even on the near device.
- **Cause.** A refusal for the quota takes several round trips, so the set's own claim timed out, and a set evicts only within 5 s of a refusal. The claim that the keeper then makes in the background got the refusal, and dropped it.
- **Fix.** That refusal now counts, once the devices have said that the host is not being drained.
- **Cost.** The keeper waits a round trip for that word. At 300 ms, sets still fail for the first 2 s, until that refusal has come, and then none of 60 did. By reading, all still fail if the round trip exceeds half their timeout and 0.5 s.
- **Test.** `test_a_cache_at_its_quota_evicts_though_the_refusal_comes_late`.
