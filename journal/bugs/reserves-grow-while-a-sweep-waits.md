# Reserves outgrew their cap while a sweep waited

Found by the short history in a run of CI: `reserves-stay-small` saw 27 blocks of 1,024 in reserves, 0.9 s after a host's fence and 0.2 s before its sweep.

A manager counts blocks that await a sweep as free. That was so for milliseconds, until sweeps began to wait for [a take's lease](take-gives-anothers-block-after-reclaim.md).
For that second the pool seemed to have ample room, so the cap of 2% was lifted, and reserves could take the last blocks that were really free. This comes from the times in the logs and from reading, since the history was not kept.

The cap now goes by the blocks that are free at once. Shares still count the others. Reserves may grow up to 1.1 s later after a fence.
The test is `WaterLevelTest.BlocksThatAwaitASweepLiftNoCapOnReserves`.
