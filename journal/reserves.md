# Reserves

At the customer's load a claim's cost is a packet and two wake-ups, so no tuning could take it below `echo`. A reserve avoids them:
the worker claims in batches, and cuts the batches up with no request. [The manual](../docs/reserves.md) has the rules, and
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

Three targets on `rack.toml` are missed. None of them has been profiled.

- **The device uses an eighth of what it did, not a tenth.** The workload's 1 GiB claims and its reads and writes do not go through the reserve. Without them the device's
  cores fell from 0.86 to 0.44, in one run each.
- **The p50 from send is 1.3 µs,** although the same take costs 0.2 µs in a loop. The likely cause is that each of the benchmark's 128 workers has just woken, with cold caches.
- **The p99 is 1.8 times `noop`'s.** The benchmark's workers have one thread, so a take that falls due during a refill or a 1 GiB claim waits for it. With no 1 GiB claims,
  reads or writes it was 1.4 times, in one run on a busy machine. Takes that miss were not counted, and may be part of the rest.
