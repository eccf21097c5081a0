# What was lost at saturation

**Problem.** After the new placement, the threads on demand and the fair turns, `single.toml` at depth 64 did 5.7 million operations/s where release 0.1.0
did 8.0. On `rack.toml` at 800,000/s the claim p99 was 41 to 525 ms against 5 to 26.

**Method.** "Quiet" figures are from a 32-core AMD EPYC guest over TCP, with 10 cores for the daemons. They are three runs that alternate with 0.1.0, in phases
of 1 to 1.5 s. "Busy" figures are single runs on a guest where builds took half the cores or more. They show CASes failed and profiles well, and latency badly.

## Overload fed on itself

We suspected the device, but under overload it had a tenth of the CPU time. The telling figure was the share of CASes that failed at 800,000/s, on the busy machine:

| Code | CASes failed | Operations/s |
|---|---|---|
| 0.1.0, in three runs | none | 578,000 to 710,000 |
| At first | 28% | 304,000 |
| A backlog is served from its front, and marks last as long as looks take | 18 to 27% | 462,000 to 529,000 |
| The same, with no 1 GiB claims in the workload | 7% | 557,000 |
| Runs spread out while races are being lost, when the machine was less busy | 0.4 to 1.6% | 766,000 to 796,000 |

Every search for a run chose among the same 16 places. When round trips grew, more than 16 searches overlapped, and each loser spent 512 CASes and another
search. Now a lost race multiplies that worker's places by four, until it has lost none for 100 ms. Always choosing among many places was not tried, since
the tight fit is what keeps long stretches free.

## Cache misses at depth 64

The profile showed four costs, which were removed together and not timed apart.

- A worker now sends a turn's CASes in one frame, and the device prefetched only a frame's first 16. It now stays eight ahead throughout.
- Each CAS made two atomic additions to its zone's counts, and all lanes shared those 16 cache lines. Each lane now has its own share, which loads add up.
- On x86 the compiler's prefetch for writing only reads, so shared lines were fetched twice. The segment's occupancy was not prefetched at all.
- A worker missed the cache on its map of held blocks at each release's answer. It now prefetches that bit when it sends the release.

Quiet, the result is 10.3 to 11.0 million operations/s, against 8.8 to 9.2 for 0.1.0 and 23 to 25 for `echo`. That is 47% of `echo`, where the target is 70%. The workers'
cores are the limit. Their largest costs are now the benchmark's own check that no block is held twice, and cache misses on claims that are released at random.

## The tail at the usual load

`rack.toml`, quiet: the median claim p99 in µs, its range, and the cores of all programs.

| Code | 200,000/s | Cores | 500,000/s | 800,000/s |
|---|---|---|---|---|
| 0.1.0 | 386 (370 to 531) | 20.3 | 1,411 (1,378 to 1,456) | 7,162 (5,649 to 67,438) |
| Add a thread at 80% busy | 627 (601 to 641) | 16.1 | 1,103 (1,083 to 1,316) | 4,907 (4,699 to 5,637) |
| The same, and charge each turn at least 60 µs | 616 (580 to 710) | 16.1 | 1,223 (1,034 to 1,247) | 5,139 (5,011 to 6,425) |
| **Add a thread at 60% busy** | 477 (465 to 483) | 17.1 | 1,097 (940 to 1,289) | 4,941 (3,976 to 5,203) |
| `echo`, with 80% | 344 (337 to 363) | 13.1 | 623 (582 to 632) | 1,503 (1,235 to 1,646) |

We chose 60%, which buys a quarter of the tail for one core. At 20,000/s the device used 0.7 cores either way (busy). Keeping every thread awake gave about
0.1.0's tail at more than its CPU (busy). Half of 0.1.0's cores is out of reach for plain claims over TCP, since `echo` alone takes 13.

**Wrong guesses.** We thought that fair queueing starved the busiest host, but charging light hosts more for their turns changed nothing. The log never made
a lane wait in a quiet run. The fair-share check was about 0.1% of a profile.

## Two threads for each of four devices

Four devices on ten cores each got one thread, because the share was rounded down. On `prompts.toml` small claims then waited behind large ones. Quiet, the
claim p99 was 27 to 75 ms with one thread, and 1.4 to 2.0 ms with two, for 1.5 more cores. So the share is now rounded up, in the device and in the
benchmark. Release 0.1.0 had 37 to 62 ms with one thread, and was not run with two.

## A load that starts at once

The first second of `refill.toml` had a claim p99 of 4.0 to 4.7 ms (quiet). We suspected the data path, but it was the same with nothing written, and all of it
lay in the first quarter of a second. The measure of load forgets over 2 ms and cannot exceed the threads that are awake, so going from one thread to seven
took many milliseconds. Now threads that have been flat out for 400 µs get help at once.

On the busy machine in a calm minute, the first quarter second's p99 fell from 3.9 to 5.2 ms to 2.3 to 2.7 ms in three runs each, and 0.1.0 had 0.4 to 0.6 ms.
The device uses 0.1 cores more at 20,000/s. Waking every thread at the first sign of load left 1.8 to 3.1 ms, so the rest has another cause, which is not known.
