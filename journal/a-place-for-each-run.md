# A place for each run

**The problem.** In a full pool of 8 TiB whose 256 workers are caches that listen, a quarter of the waiting claims of 1 GiB were refused, and the granted ones took up to 6.6 s. The aim was 99% within 2 s.

## The causes

The first guess was that [one place at a time](room-for-runs.md) could not serve 12 runs a second. But the same load with scattered claims lost just as many, so runs were not the first cause.
The rest came from a trace of each waiter's record, place and share, on the simulated clock.

| Cause | Mend |
|---|---|
| A worker that evicts is always at its share, and its inserts keep it there. Its waiting claim never fitted beside what it held, so the managers judged it hopeless | It counts the claim as held, and so pays for it, if that is at most half its share |
| There was one place in the pool | 16 on each device. The manager that begins one tends it, and each device has steps of its own |
| A run that was refused as `full` was first gathered as a scattered claim, and then had a place cleared. That took two waits, and caches paid twice | A waiting run is a run from the start |
| Once its place was empty, the waiter's own small claims took blocks from it | For its scattered claims that place counts as marked |
| Two places in a row that did not clear stopped all runs of that size for 8 s, and a claim that is under way escapes a request | Listeners are reminded after 250 ms |

Two false leads were the player's own: it passed on no rings, so its listeners heard of requests up to a second late, and it released only some of the claims that were named.

## What each gains

On the simulated clock, with round trips of 1 ms, in the phase `full`, in the order in which they were built. Each is one run, and about 24 inserts are in flight at any end.

| With | Runs granted | p50, s | Worst, s | Calls unanswered at the end |
|---|---|---|---|---|
| The first three mends, and the player's faults | 66 | 0.94 | 3.4 | 44 |
| A faithful player, and the reminder | 87 | 0.25 | 2.4 | 27 |
| Small claims keep out of the own place | 88 | 0.23 | 0.63 | 24 |

Scattered claims first paid only once they were placed, which one is at a time: p50 0.13 s, worst 2.3 s. To pay at once took 6 ms and 0.14 s, but a worker then gave up 700 blocks for a claim that no device could hold.
Now every worker whose claim is not hopeless is told so, and pays then: 5 ms and 0.23 s. A run pays once it has a place.

While a worker's run had a place, its share was kept from its smaller claims, even if the run was only retried. With many places the history check at the brim met that twice, as a refusal of the last blocks. It now holds only for a run that waits.

Small claims were first kept out only while the device had as many other blocks as a search asked for. In `workloads/waiting-runs.toml` searches ask for more, and one run had ten places cleared and spoiled in a row. Three seeds each:

| The waiter's scattered claims see its empty place | Places spoiled, of about 200 | Worst wait, s |
|---|---|---|
| If the other blocks are too few for the search | 17, 11, 29 | 2.0, 1.0, 2.9 |
| Never. But one that needs those blocks then searches without end | 0, 2, 2 | 0.9, 1.5, 0.8 |
| The first, and a few strays are asked to leave. That could name the run itself | 0, 0, 0 | 1.5, 2.7, 1.4 |
| **Among the marked blocks** | 10, 12, 14 | 1.1, 1.0, 1.4 |

Two things gained nothing. To begin a worker's next place at once, if its size differs, made the worst waits longer. And a refused run used to keep small claims out of two places on every device:
with [that](a-place-for-each-run/drain-the-emptiest.patch), four seeds of `runs.toml` were refused just as often, and four of `small-pool.toml` 391 times against 341.

## Measured

With `tenure-bench` over loopback, on ten cores of a busy machine, three of them for the devices. Old and new ran alternately, three times each. The new build also has the other changes of this release up to then, and lacks the last two mends above.

| Load | | Granted | p99 of those, s | Worst, s | Inserts' p99, ms | Least held, % |
|---|---|---|---|---|---|---|
| 169 runs of 1 GiB, 256 workers with reserves, 8 TiB | 0.5.1 | 125, 135, 132 | 1.6, 2.5, 2.5 | 3.6, 3.6, 4.8 | 1.2, 1.6, 0.2 | 96, 98, 98 |
| | Now | 168, 169, 169 | 0.60, 0.41, 0.38 | 0.61, 0.43, 0.78 | 1.4, 1.5, 0.2 | 97, 97, 97 |
| The 205 runs of `waiting-runs.toml` | 0.5.1 | 83, 91, 83 | 7.2, 9.2, 7.2 | The same | 2.5, 0.6, 0.7 | 99, 99, 99 |
| | Now | 205, 205, 204 | 2.3, 1.6, 1.4 | 3.4, 1.8, 1.8 | 3.0, 3.5, 3.4 | 98, 99, 98 |
| Its 56 scattered claims | 0.5.1 | 53, 56, 54 | 8.9, 6.6, 7.9 | The same | | |
| | Now | 56, 56, 56 | 0.65, 0.13, 0.15 | The same | | |

**The aim is met on the first load, and missed in one run of three on the second,** where inserts are also slower. That was not traced, nor were the two refusals, which may be claims that still waited at the end.
This change alone, in one run of the first load, granted all 169 within 0.28 s and kept 98% held. Among caches that do not listen it granted 139, and with `evict=` 165.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| Every manager tends every place, as before | Each holder is asked twice, and a host has room for 26 requests |
| The clearings lie in the annex, or in the segments' homes | The annex takes no CAS but settings. Any host may store a home, and could then hide room beyond its quota |
| A scattered claim gets a place too, and `leave` and `move` go | It would cost a cache the values that lie there, and not its coldest. Hosts that lack a device need `leave` and `move` anyway, so about 50 lines would go |
| A clearing that keeps a count, and no place | The same 50 lines, and debts would still have to be steered to that device |
| A refused run's wish is kept like a waiting run's place | One refusal would hide blocks from claims that fit |

So there are still two mechanisms, and the code is no shorter: the defragmenter and the separate path for wishes went, and as much came for many places.

## What is left

- A worker's record names one claim, so its runs are served in turn, about three a second.
- Caches that do not listen still empty a place only as they turn over.
