# A starved device freed a fenced host's blocks late

Found by a model that tested 0.5.0 under stress. With a 400th of a core for each thread, 600,000 blocks took over 25 s while claims were served. Two starved soaks failed so too.

**Cause.** A sweep needed a new link and several round trips, each within 2 s, and ran on one thread with no priority.

**Fix.** Any request of a manager that finds blocks unswept 1.3 s after their fence sets all lanes to work, but for the one for beats. Each takes a step before each of its rounds, in that manager's name. No reply need reach anybody.
The same case then took 3.5, 3.7 and 3.7 s.
`soak.toml` then ran once for 450 s at 8,000 operations/s, on one core that it shared with builds. Claims' p99 was 15 s, and 901,417 calls went unanswered. Each of its 81 fences was free within 2.04 s, though one came 27.5 s after its fault. Every promise held.

| Other option | Why not |
|---|---|
| Sweep inside the fence | It runs on the lane for beats, and leases hold blocks back for 1.1 s |
| A thread of its own | One more 400th of a core is no faster than the one that it had |
| Sweep with no sweeper about | The log would need a new kind of party, which older audits reject |

**Cost.** One branch for each request. While a sweep is overdue, each round of claims waits for a step of up to 4,096 words. A device that gets no CPU can still keep no limit.

**Tests.** `SweepTest.OneBlockIsFreeInTenSecondsThoughEachTurnTakesThree` and `StarvedDevice.IsSweptInTenSecondsIfItsAnswersTakeThree`.
Their fixture sweeps in no time, so two long tests have real lanes: `test_a_starved_device_that_serves_claims_frees_a_large_host_in_time`, which measured 2.8 s, and `test_every_promise_holds_in_a_soak_on_one_core`.
The latter's `soak-full` case passed once, with 82 fences. The slowest was free after 8.2 s, which was not traced.
