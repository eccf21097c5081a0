# Fair shares

This is the design of 0.2.0. [One water level](water-level.md) has replaced it.

**Problem.** Caches grow until they are refused, and then evict one claim to make the next. The evicting worker knows where its freed blocks are and wins them
back, so an empty host that joined such a pool got 8,900 to 28,900 of its 65,536 blocks in 2 s. A warm cache that never evicted kept the whole pool for good.

## Where the limit lives

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Workers hold back by themselves | It does not bind the 0.1.0 library, and each claim needs a fresh picture of every host |
| Managers lower quotas to the shares | A quota never lapses, so a dead manager would leave hosts limited in an empty pool. It also limits while there is room, and each change drains the device |
| The device works out the shares | It stands for hardware, and sees only its own blocks. A host's workers stay on a few devices, so shares of one device are not shares of the pool |
| One bit for each host that is over its share | One store for each round, but a fast joiner takes a small pool whole before the next round |
| **A ceiling for each head, and an amount of room to keep, which lapse in a second** | Chosen. The guard reads one word on each claim, and more only while room is kept |

The guard refuses only if the head is over its ceiling *and* the free blocks would fall below the kept room. So the manager's round of 100 ms does not set the
pace: an evicting host is refused exactly as fast as the joiner takes the room.

Who wants more cannot be read from the counts. A host that churns a modest working set looks like one that is starved, and counting it as hungry pulls the
level down until every greedy host is over it. So refused workers say so, at most four times a second, on one device.

## Measured

The workload is `workloads/evict.toml` with shorter phases: 16 hosts of 4 workers on 2 TiB over TCP, which all evict when refused. The joiner's share is 65,536 blocks,
and the figure is what it held 2 s after it began. The first two columns are three alternating runs on a quiet 32-core AMD EPYC machine.

| Devices | Holders answer requests | 0.1.0 | First version | Final, three runs on a busy machine |
|---|---|---|---|---|
| 4 | No | 8,882 to 12,784 | 56,531 to 65,464 | 65,449 to 65,507 |
| 4 | Yes | 11,110 to 16,610 | 56,499 to 63,605 | 45,497 to 60,402 |
| 16 | No | 16,240 to 28,927 | 63,536 to 65,104 | 46,371 to 64,119 |

In the first version over 1% of claims were refused, while the host joined, although more than 1% of the pool was free. The benchmark counts those as the slowest, so
its p99 read 10 s. In the final runs, at a load average of 30 to 41, it was 4 to 181 ms in seven and 10 s in two. The final version has not been timed on a quiet
machine, so it is open whether the slow joins are due to the load or to the limit on the kept room.

## Wrong guesses

- **More kept room is better.** It was as large as what was asked for, which doubles each round. That refused claims in a pool with several percent free. With a limit of
  0.4% the joiner had only 35,484 and 50,729 blocks after 2 s, in two runs on a busy machine. The limit is now 0.7%, and room for one claim is kept on every device.
- **A refused claim will come back.** One refused claim of 11,000 blocks held up a thousand small ones for a second, and was never repeated. Room beyond the limit is now
  kept only for a claim that waits.
- **A worker releases on the device that it was asked about.** It releases its oldest claims, wherever they are. In the simulation a holder released on the other
  device, won those blocks back, and starved the joiner for good.
- **Twice the last round's growth is enough room to grow.** A joiner that gets half of what is released never speeds up. The room now follows the last few rounds.
- **Room for growth is harmless near the share.** In a pool that stays full, half the hosts are a little below theirs, and their ups and downs add up.
- **Room that is kept for a host cannot hurt it.** A host that asked for the whole of an empty pool was refused, for the sake of the slack that was kept for itself.
- **A lost notice only delays a request.** The worker then heard the old request and the new one together, and released for both. Only the latest now counts.

## What an idle pool costs

Fair shares send nothing while nobody wants more. What an idle pool did spend went on heartbeats, at about 60 µs for each wake-up. Agents now beat every 250 ms instead of every
100 ms, on one tick for all devices. In the same runs, with 16 devices:

| Hosts | Cores in 0.1.0 | Now | Devices, managers and agents now |
|---|---|---|---|
| 4 | 0.30 to 0.31 | 0.29 to 0.34 | 0.21, 0.07, 0.02 |
| 64 | 1.96 to 2.08 | 0.91 to 1.06 | 0.52, 0.10, 0.37 |

The aim of 0.5 cores is missed with 64 hosts. It would take about one beat a second, which leaves no slack under the shortest silence timeout, and which
0.1.0's managers would take for a network failure.
