# The checks of 0.5.0, first pass

A model that wrote none of the code ran these before the last changes. Most ran on five cores of a crowded machine, so none is a measure of speed.

## The long runs

| Check | Commit | Result |
|---|---|---|
| The long model | `67a66f49` | All 31 cases passed |
| The simulation, seeds 20,001 to 60,000 | `45cfc769` | None failed |
| The long fault tests, and placement | `67a66f49` | All 41 passed |
| The examples with a real model | `45cfc769` | Both passed |
| `soak.toml`, for 450 s at 10,000 operations/s | `45cfc769` | 94 fences and 13.7 million records, with no violation, leak or healthy host fenced. Fence to free took at most 3.3 s. Of 2.9 million scattered claims, 1,936 were refused with room |
| `soak-full.toml`, for 450 s at 4,000 inserts/s, on the same cores | `45cfc769` | 94 fences and 15.5 million records, with none either. No call went unanswered |
| The long history: 22 runs, of 21 of its 36 clusters, with every scenario | `67a66f49`, `45cfc769` | 18 passed, and the others are below. Under faults the machine stalled for 0 to 66% of the time, so this says little about delays |
| Not run | | The other 15 histories, 140,000 seeds, `--many-devices`, `workloads/faults`, `tests/links`, and the soaks at full length |

| A history that failed | Cause |
|---|---|
| Seed 21, `metrics-count-calls` | [The check](bugs/the-history-check-blamed-a-shared-scrape.md), by 2 ms. The kept history now passes |
| Seed 91, `totals-add-up` | [The check](bugs/the-history-check-missed-a-waiting-drain.md). The kept history now passes |
| The deck on three devices over TCP | It broke no rule, but left some untested, with stalls for 66% of the time. It passed with less beside it |
| Long silences over shared memory | It broke no rule, but never tested `patience-ends`. That has 2 to 3 s to spare in silences of 41 and 74 s, and stalls took 6%. This is the likely cause, and it was not run again |

## The upgrade

`test_upgrade_under_load.py` follows the changelog's steps on a busy pool of 0.4.0 that is larger than its memory, without overcommit. Old workers claim, take, hand over and cache throughout.
Its nine cases, by hand and under `up`, lost no claim, byte, value, ban or log record. It fails if a device's log is wiped on the way. What 0.1.0 to 0.4.0 stored opens. All this ran at `67a66f49`, and again at `8b7cca6a`.

At `8b7cca6a` one case failed in 2 of 7 runs. The one whose cause was recorded was a give refused for quota, with the claim left at the giver. A quota is split by the devices' capacities, and the first upgraded device has far less
than one that still grants its whole size. So the receiver's allotment there needed a move, for which a give is documented to be refused once. The test now repeats such a give, and passed ten runs.

A worker of 0.2.0 was refused, but told that the device did not answer. [The agent now tells it to upgrade](old-programs.md).

## The scripts of earlier bugs

Of 259, run at `67a66f49` or `45cfc769`:

| Scripts | Outcome |
|---|---|
| 232 | Passed at once. Among them are the three of promise 4 and of a slow device: fence to free took 0.24 s behind writers, and 0.02 s in a storm on clocks slowed twofold |
| 20 | Failed while they were starved of CPU, and passed with more. One needed 16 cores |
| `offer_bodies_escape_the_budget`, `worker_can_grant_endless_grace` | They spoke the handshake of 0.2.0. Both pass with today's, and the first now also shows that its addresses are right |
| `released_extents_fill_the_inbox` | [A bug](bugs/release-calls-an-obeyed-tag-unknown.md), now fixed |
| `cloned_worker_shares_its_blocks` | Passes with today's library and that of 0.4.0. It takes the oldest release that is built, and 0.2.0 is refused |
| `first_cache_keeps_backing_memory` | Its premise is gone: a claim that is not backed is refused. `test_an_idle_cache_that_has_all_the_memory_yields_to_another_host` replaces it |
| `removed_device_seeds_an_old_policy` | Its first half passes. The second removes a device with one manager of two, which a quorum forbids. `test_a_removed_device_that_never_restarted_lifts_no_ban` replaces it |
| `quota_needs_a_manager` | Fails, as a known issue |

The trial's count of foreign bytes found none in 6,227 hits or in any miss, and no set failed. The trial of overload was not run.

**Wrong guesses.** Two of the starved scripts said that a confirmed give was destroyed. Their accepts had timed out, and the status showed the blocks on offer.
**A mistake.** Two scripts ended without stopping their clusters, and about 1,100 agents ran on at the lowest priority for an hour.

## Changed checks

[The earlier review](bugs/checks-that-are-weaker.md) goes up to `5ccc1f08`.

| Change | Verdict |
|---|---|
| `50c41a0b`, a stall of 250 ms for 200 | **Weaker, and put back** to 201 ms, just past the limit |
| `e19c9915`, bare sockets without sanitizers | **Weaker, and put back** for AddressSanitizer. Only ThreadSanitizer had a reason |
| `7fbce91a`, a reserve of 150 for 40 | The premise went: a seldom used reserve is refilled less often. The old bound, of 100 ms of takes, still holds a busy one |
| `563268d1`, crumbs and rest on many devices | No pool that was simulated before gets an allowance. Beyond three devices, the crumbs allow more than promise 12 does |
| `2246e0f7`, two tests of the benchmark | The absent host is judged as before. One test left the sanitizers, where another still writes and reads whole values |
| `0a8309a5`, 60 s for a release | It no longer bounds the time to release 640,000 blocks, which was not its subject |
| `c2ad847a`, an untouched buffer | As strict: no other value's byte passes, and it demands the fence that explains it |
| `db58d473`, a paused bystander | As strict |
| `2130bedd`, `80285e2c`, `6c2e2e69`, `411cfbb5` | As strict |
| `baae1abb`, `30d8d4a1`, `99b3bf51`, `624d35a4` | Stricter |
| `44b7900a`, a reserve of 64 in the test of a debt | As strict about the debt. The test no longer covers a reserve that sizes itself |
| `9066c6fa`, a shared delete | Stricter. The case that wiped every device had a wrong premise |
| `8d1d6946`, idle links | The tests went with their code |
| `77a4df8d`, `934dbd4d`, `1a31edcd`, `b539fc82`, `59420e62`, `13140591`, the changes for bookings, and the renaming in `dbe51e0a` | As strict |
| The two mended checks of the history, above | **Each allows a little more, and no second model has read them** |

The fix of [a close that never returned](bugs/close-never-returns.md) is right by reading. It still has no test, but the mistake no longer compiles.
