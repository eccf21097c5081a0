# A ceiling that never lifted, and spare blocks that never left

All came with [growth by orders](../only-renewing.md), and were in no release. Each needed inserts that never paused for 250 ms.

| Seen | Cause | Fix |
|---|---|---|
| A cache evicted for over 12 s beside a half empty pool | Only an order that found ample room lifted the ceiling, and orders went to the worker's own devices, for crumbs | Ample room on any device lifts it |
| So did takes that were each followed by a write | Victims that a reserve left on many devices counted as spare, so no order was sent | The same. In a nearly full pool this can still slow growth |
| A drain never ended | A remainder that was smaller than any insert was never renewed, so the device never refused it | Spare blocks that no insert renews for 250 ms are freed |
| A newcomer stopped at half of its share | Such remainders on three devices counted as enough | Only what an insert could use counts |
| An insert evicted though a stalled device with room had answered again | Only ample room there lifted the ceiling | Any return does, unless inserts are piling up |

The unit tests had small inserts of mixed sizes, which use up any remainder. The first three were found on real processes, and only the third has a unit test. The simulation found the others.
