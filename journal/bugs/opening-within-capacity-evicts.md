# Opening a cache within its capacity evicted most of it

- **Found by** a model that tested the cache.
- **How it showed.** A namespace held 16 MiB of its 32 MiB. Another process opened it, and 96 of 128 values went.
- **Cause.** If its values lay in more blocks than its capacity, whole blocks were evicted, however empty.
- **Fix.** A namespace is fitted by its bytes alone.
- **Cost.** The cache may hold more blocks than the capacity until they empty, or until it is asked for them.
- **Test.** `cache_test`, `Store.ANamespaceWithinItsCapacityLosesNothingHoweverItIsSpread`.
