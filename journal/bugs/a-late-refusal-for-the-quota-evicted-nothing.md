# A cache at its quota failed every set while one device was distant

- **Found by** a model that tested the cache behind proxies. 0.5.0 has it too.
- **How it showed.** With a round trip of 300 ms to one of two devices and the default timeout, every set failed, even on the near device.
- **Cause.** A refusal for the quota takes several round trips, so the set's own claim timed out, and a set evicts only within 5 s of a refusal. The claim that the keeper then makes in the background got the refusal, and dropped it.
- **Fix.** That refusal now counts, once the devices have said that the host is not being drained.
- **Cost.** Sets still fail until that refusal has come and been judged, which takes 2 to 4 s at round trips of 300 to 450 ms. By reading, all fail if the refusal takes over 3 s, which is that claim's timeout.
- **Test.** `test_a_cache_at_its_quota_evicts_though_the_refusal_comes_late`.

## What the first fix missed

- **Found by** a model that tested it.
- **A regression.** The keeper waited for the devices' word in its loop, and then for the next set's claim. With 300 ms to both devices it served nobody for 1 s at a time, and 32 of 110 sets of a namespace that needed no claim failed. It now asks at each tick, and never waits: 3 of 94 failed, as before the first fix, and no call took over 0.5 s. Only the finder's script shows that, since it is a matter of time.
- **Every set still failed** at a quota with all devices that far, since the wait was too short, and in a full pool, whose refusal was still dropped. In both, none fails now after the first 4 s.
- **Test.** `test_a_cache_in_a_full_pool_evicts_though_the_refusal_comes_late`.
