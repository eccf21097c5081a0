# Three limits of the cache that are still open

Models that tested 0.5.0 found them. No fix was tried, and each has an expected failure.

| Bug | Cause | What a fix takes | Test |
|---|---|---|---|
| A keeper that a user started dies with that user's container, and the host's cache with it | It is that user's descendant | The agent would have to start it | `tests/cache/test_open_cache.py` |
| A worker of the same host can load a deleted value by its address | A delete changes only the index | Storing zeros, which a delete cannot do while the device is away. A host's workers trust each other | The same |
| While one member flooded a keeper with asks, a third hit 1 of 165 gets | A box has one queue for all senders, and a keeper reads asks faster than its answers leave | A queue for each sender, and a keeper that stops reading | `Letters.ExpectedToFailOneMembersFloodOfAsksLeavesRoomForAnothers` |
