# A full cache failed every set for 0.4 s when one device fell silent

- **Found by** a model that tested the cache's fixes.
- **How it showed.** With `timeout=0.3`, two devices and a full pool or quota, about 160 sets failed, where 0.3.0 failed one. In a pool with room it does not show.
- **Cause.** The library refuses no claim until a silence has lasted 0.5 s. The keeper's claims timed out sooner, and since this release a timeout evicts nothing.
- **Fix.** A refusal stands for 5 s for claims that get no answer. Counting only the pool's refusals was not enough: a cache that holds the whole pool is refused without a claim. Now one or two sets fail.
- **Cost.** A cache that was full within the last 5 s evicts in an outage, even if the pool has had room since.
- **Test.** `Store.AFullCacheGoesOnEvictingWhileASilentDeviceDelaysRefusals`.
