# The cache is simulated beneath the C library

**The cache's programs run unchanged, as real processes whose threads take turns on a virtual clock. Nothing in `src/` changed for it.** [The manual](../tests/sim/cache/README.md) says what a seed does.

## The problem

[The simulation](simulation.md) runs whatever is written on `Runtime`, and the cache was not. It read the real clock on 99 lines, so only chance reached its races, and a race that showed once could not be shown again.
Drains and heirs had had 78 bugs.

The clock was the small part. The keeper and its users also make blocking calls on a `Worker`, run threads, take locks, poll Unix sockets, lock files and share a mapped index.

## The options

| Option | Cost in `src/` | What would run | Outcome |
|---|---|---|---|
| Rewrite the cache as tasks on `Runtime` | Most of its 12,000 lines, while four redesigns were under way in them. A get would go through a loop | The logic, but no thread, lock or file | Not built. The races are between threads and processes on the index, and those would be gone from the test but not from the product |
| One seam for time and waiting, with threads that take turns | The 99 lines, and each `Mutex`, condition variable, future, poll and sleep of the cache and the library. A test of a flag in each | The cache's threads, but with one process's statics, and no real kill | Not built. A line that forgets the seam makes seeds differ, and nothing says where |
| Seam at the C library, with `Loop::dial` leading to the simulated devices | One weak symbol | All but the device's server | Sketched. The cache's letters and the commands' services live in that server, so the simulation would have needed a second copy of both |
| **Seam at the C library, for every program** | None | Everything, through `main` | Chosen. About 1,000 lines of tests stand in for the kernel's scheduler and clocks |

So the cache still says `Instant::clock::now()`, and that is as deterministic as `Runtime::now()`. Gets and sets cost what they did, since no product has any of this in it.
The drains, the clears and the membership were all replaced after the first seed ran, and the simulation needed no change for any of them, since it knows only the commands and `tenure::Cache`.

**The price is speed.** A seed simulates about 10 s and 14,000 turns, and takes about a second, two thirds of it in the kernel. The other simulation runs 20,000 seeds in the usual tests, and this one 46.

## What went wrong

- **Forked programs inherited the simulator's heap.** In 2 seeds of 60 a second run differed, and a failure did not replay. The keeper releases claims in the order of their addresses, and the device's modelled latency then differed by 2 µs.
  Ordering that one map would have left the trap for the next. Each program is now started by `exec`, which costs 7% of the time.
- **A user that found no keeper ran a command.** Under ThreadSanitizer `vfork` is `fork`, so the user waited in simulated time for a real process. `vfork` now fails.
- **The first ledger excused too much.** Any stall excused every failure on its host, and any set under way excused a miss. Making both as strict as the manual failed no seed, and let it catch a lookup that walks its bucket only once.
- **It also blamed wrongly, twice.** Another host's copy can hide that a shared value was evicted, until the round after the one that counted it. And a cache can be asked for blocks in the middle of a census.
- **Calls at random times seldom met a drain,** which lasts about 20 ms here. Most now follow a fault's start, at delays spread evenly over each doubling.

## What it finds

About 3,500 seeds ran while the cache was being reshaped, about 1,500 of them on hosts that give their blocks. None found a stale, foreign or garbled value, a private byte at an heir, or a loss that nobody counted. They found three other bugs:

| Bug | Seeds that showed it |
|---|---|
| [A call failed at once, for an old dial](bugs/a-call-rests-for-an-old-dial.md) | 1 in 500 |
| [A device's drain counted a leaving host's private values](bugs/drains-counted-erased-and-private-values.md) as dropped for lack of room | 3 in 400 |
| An heir counted values as dropped for lack of room, if a delete or a clear came while it adopted them. The window is microseconds long | 4 in about 1,200 |

| Planted bug | Shows as | In about |
|---|---|---|
| Shared namespaces have the same names | `foreign` | Every seed |
| Given blocks are not wiped | `exposed` | 3 of 4 seeds with a leave |
| Evictions are not counted | `lost` | 1 seed in 4 |
| An erasure takes silence for an answer | `stale` | 1 in 6 |
| A failed set leaves the earlier value. A stopped keeper leaves nothing | `stale`, `lost` | 1 in 25 each |
| A giver does not name its heir to an asker | `hidden` | 1 in 15 with a leave |
| A lookup walks its bucket once | `lost` | 1 in 50 |
| A clear ignores values in transit | `stale` | 1 in 100 with a leave |
| A get ignores that its value was evicted meanwhile | `garbled` | 1 in 200 |

**Three planted bugs were not caught,** and are not in `planted.toml`. Keepers that answer a delete while a parcel is in transit passed several hundred seeds with a leave: it takes a third host's delete within about a millisecond, and `model/leave.pml` has that rule.
A get that does not look again after a move passed 250 seeds, and a walk that ignores changes to its bucket passed 50. Ambushes that wait for a given step, and not for a number of points, are the next thing to build.
