# Reserves

At the load of `rack.toml` a claim's cost is a packet and two wake-ups, so no tuning could take it below `echo`. A reserve avoids them:
the worker claims in batches, and cuts the batches up with no request. [The manual](../docs/users/reserves.md) has the rules, and
[the performance page](../docs/performance.md) the figures. Those below are from a busy machine, with `rack.toml` cut to 10 s.

## Where the blocks are kept

| Option | Why not, or why |
|---|---|
| A list of its own | The leak check, release requests by size and `close` each walk the ledger, and each would have had to learn of a second place |
| One holding in the ledger for each device, which takes cut from the end | Chosen. Those three needed no change, and a fence kills the holding as it does any other |
| Released blocks go straight back to the reserve | It would save most CASes, but only a free in the table blanks a block and ends its permits. `model/reserve.pml` shows the old bytes |

## How much it holds

The first plan was to keep the size that the caller names. With 128 workers and `--reserve 1024`, that strands 3.0% of the pool when
full, against a target of 1%. The load is also skewed, so no one size suits both the busiest worker and the quietest.
So the size is a ceiling, and the level follows the load.

| Rule | Stranded on average | Requests for each operation | The device's cores |
|---|---|---|---|
| 100 ms of takes; a miss doubles the level; releases wait 5 ms | 0.91% | 0.112 | 0.95 |
| 50 ms of takes, or four times what is taken during a refill; releases wait 25 ms | 0.83% | 0.062 | 0.84 |

Both averages include the first seconds, in which every reserve is at its ceiling. The second rule was chosen. Doubling at each miss sent a
quiet worker to the ceiling after one stall of the device, since every take in the stall missed. And once claims need no request, it is the
releases that make the packets, so they wait for the next refill.

## What went wrong

- **A take that fitted the quota was refused.** The reserve's own refill, still under way, had the last of the quota. Emptying the reserve before
  a fallback did not help, because that refill had not arrived. A refused fallback now waits for the refill, empties the reserve and tries once more.
- **A refused refill asked other hosts to give blocks back,** because any refusal tells the managers that its host wants more. A refill now says nothing.
- **The benchmark's ledger assumes that a grant is newer than its call.** For a take it is not, and the ledger is told so.

## What is left

A take holds the library's lock for its 0.2 µs. With a background thread, that thread holds the same lock while it sends a refill and reads the answer, so
at 10,000 takes a second over TCP the p99 is 25 µs on a quiet machine. A lock of the reserve's own would cure it, but every take needs a holding from the ledger, and
the ledger's readers would then need that lock too. It was not built.

## Where the time goes for the three missed targets

The figures are from one profile: `perf record -F 4000 -g tenure-bench rack.toml --reserve 1024`, with the phase cut to 5 s. They cover its last 4 s,
in the device and in all 128 workers. The machine was busy (a load of 36 on 32 cores), and the run had a p50 from send of 0.8 µs and a p99 of 1.4 ms for small claims.
So the shares say more than the times do. The profile samples the clock, and shows neither cache misses nor time spent off a core.

### The p50 from send is 1.3 µs, against 1 µs

The same take costs 0.2 µs in a loop. Here its own functions cost 1.0 µs on average, and no one of them stands out.

| Step | For each take |
|---|---|
| Get a holding from the ledger (`HoldingLedger::add`, `take_spare`) | 0.30 µs |
| Copy the entries off the batch (`cut`) | 0.25 µs |
| Find a batch, and count the take (both `try_take`s) | 0.24 µs |
| Add up the reserve, and ask whether its devices answer (`size`, `Router::answers`) | 0.18 µs |
| Wrap the holding in a `Claim` | 0.05 µs |

The library's lock and `malloc` come on top, and the profile cannot part a take's share of them from other calls'. Short functions that all run several times
slower than in a loop point to cold caches, as does `Claim::block_count`, which only reads a size and has more samples than any of these. A take would gain more from touching fewer
lines of memory than from running fewer instructions. Keeping the reserve's size as a number could save up to 0.18 µs.

### The p99 is 1.8 times `noop`'s, against 1.25

The profile does not settle this one, because a tail is made of waits. It shows what a worker's one thread may be doing when a take falls due.

| The workers' 5.9 cores | Share |
|---|---|
| The kernel, going to sleep and waking (`epoll_pwait2`) | 46% |
| User code, the load generator's included | 42% |
| The kernel, sending requests (`sendto`, which on loopback also delivers them) | 7.5% |
| The kernel, receiving replies | 1.1% |
| The reserve's own upkeep (`tend`, `keep`), which is part of the user code | 0.1% |

So the reserve's upkeep is not the cost. Sending is the largest thing that `noop` does not do: 0.44 cores for about 13,000 requests a second, or some 34 µs each.
A take that starts a refill is often followed by the rest of its burst, which would wait behind that send. That is a guess. With no 1 GiB claims, reads or writes the p99 was
1.4 times `noop`'s, in one run on a busy machine. Takes that miss have not been counted, and may be part of the rest.

### The device uses an eighth of what it did, against a tenth

It used 1.02 cores here, and a tenth would be 0.84.

| Work | Cores |
|---|---|
| The claims threads in the kernel, over half of it sending replies | 0.36 |
| The claims threads summing up gaps for the 1 GiB claims (`Summaries::gaps_in`, `Table::next_run`) | 0.09 |
| The claims threads fetching table words (`Table::prefetch`) | 0.04 |
| The rest of the claims threads' user code, where no function has over 0.02 | 0.19 |
| The bulk threads, which serve reads and writes, four fifths of it in the kernel | 0.24 |
| The log and the other threads | 0.09 |

Reads, writes and 1 GiB claims do not go through the reserve, and the two rows that are plainly theirs come to 0.33 cores, which is more than the miss. Without them the device's
cores fell from 0.86 to 0.44, in one earlier run each. The first thing to try is `gaps_in`, the largest single function, but it could close only about half of the gap.
