# A cache that paused while in debt was never asked again

**Found by** `test_a_pool_at_its_budget_keeps_every_claim_and_byte_and_goes_on_storing`, in about one run of 130 with threads held up for up to 400 ms.
Three caches stayed at 16, 46 and 2 blocks for good, though two kept inserting. `test_a_slow_cache_that_comes_late_gets_its_share` had timed out once too.

**Wrong guesses.** That the idle holder was not taken for firm, and that only the library of 0.4.0 was at fault. The records and figures in the device's memory showed otherwise:

| Worker | Holds | Flags | Share |
|---|---|---|---|
| The idle holder | 5,016 | firm | none |
| The old cache | 46 | firm, pressed, active | 46 |
| The newcomer | 2 | pressed, active | 2 |

**Cause.** A cache that inserts nothing for 250 ms while it owes blocks becomes firm, and stays so until its count changes. The managers should go on asking it for a sixteenth,
so that its next insert ends that. They failed to in two cases:

1. Its firm blocks hold the newcomer's ceiling down to what that has. The curbed appetites then fit the pool exactly, so there was no level, and each share was what the worker held.
   The gap of 0.25% hid this once the newcomer had 200 blocks. Below that it rounds to nothing.
2. A worker that is not pressed was bound only for one below its share, and the newcomer was at its own small one. A cache of 0.4.0 evicts for memory without being refused,
   so after a pause of 2 s it was never pressed again.

**Fix.** Both are in the manager, so they also serve old workers. While a worker is in default, appetites are curbed to one block above the ceilings, which leaves a level.
And a share binds a firm worker that evicts and is claiming, while any worker is pressed. A pool with no worker in default gets the same figures as before.
To add that block always would be simpler, but would lower the shares of plain workers, which cannot be asked for anything.

| Forced on real processes | Stuck before | With the first fix | With both |
|---|---|---|---|
| The upgrade, with one of six parties paused for 0.4, 0.8 or 2.5 s at three moments | 6 of 54 | 3 of 54 | 0 |
| The late cache, all of 0.5.0, with the first cache idle for about 0.5 s | 2 of 4 | 0 | 0 |

The late cache's one timeout left no records, so that it had this cause is likely and not shown.

**Tests.** `FairShares.ACacheThatOncePausedInDebtIsAskedAgainBesideASmallNewcomer` runs a manager and two workers on the simulated clock. Without the fix the newcomer gets nothing.
`WaterLevelTest` has a test of each case.
