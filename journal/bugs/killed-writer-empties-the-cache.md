# One killed writer made the next sets evict most of a cache

- **Found by** a model that tested the cache.
- **How it showed.** 64 sets evicted 1,090 of 1,792 values.
- **Cause.** Every block that the abandoned batch touched was closed, and still counted towards the limit. Evicting from those freed nothing usable.
- **Fix.** Only the abandoned pieces are kept out of use. That alone would leak them for good, since a block in use never empties. So while they are over a 32nd of a full cache, the keeper makes room by evicting the coldest such block and claiming another, once in each 250 ms.
- **Cost.** Up to a 32nd of the cache, or half a block, may stay unused. Those blocks are evicted out of order.
- **Test.** `cache_test`, `Store.AbandonedPiecesInEveryBlockCostLittleAndTheirRoomComesBack`.
