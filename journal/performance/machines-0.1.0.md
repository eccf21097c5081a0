# Version 0.1.0 on separate machines

These figures come from virtual machines (AMD EPYC), joined by tunnels that use their cores. An idle round trip takes 0.5 to 2 ms,
and an 8-core machine's tunnels fill long before its device does. So latencies here are mostly the network's, and `echo` shows
how much. Machines differ in speed by up to a factor of 2. Each figure is one run unless it says otherwise.

Clusters were written by [`tenure init`](../../docs/operators/deploying.md), with encryption on, and loaded with
[`tenure-bench --hosts` and `--merge`](../../bench/README.md#on-separate-machines). Counts of processes are of daemons and workers.
Runs marked † are of code without [the spreading of workers' choices](../scale-out.md#workers-raced-for-the-same-segments).

| Target | Measured | |
|---|---|---|
| 64 hosts at 200,000 operations/s, every promise held through faults | Held | Met |
| 4 devices carry 3.4 × one, and 8 carry 6.4 × | 4.1 × and 7.8 × | Met |
| 10 million operations/s | 10.9 to 12.0 million | Met |
| 1,024 hosts on 128 TiB at 2 million operations/s | 1,998,000 | Met |
| 200 reboot, and their blocks are free within 2 s of the fences | 1.2 s | Met |
| Heartbeats, polls and hints take under 5% of a device | Under 3% of its cores; 20% to 31% with the tunnels | Met only without the tunnels |

## 64 hosts, each on its own machine

`workloads/rack.toml`: each host has 1 core, an agent and two workers. Each device has 8 cores, and each manager 2.
The runs with 4 devices, and the faults below, are of commit `606e181`. Those with one device had one manager, and other machines.

| Devices | Machines | Processes | Target | Operations/s | Claim p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|---|
| 1 † | 66 | 194 | `tenure` | 199,831 | 11.2 ms | 58 ms | 100 ms |
| | 65 | 129 | `echo` | 199,843 | 7.9 ms | 16 ms | 32 ms |
| 4 | 70 | 198 | `tenure` | 180,576 by 44 hosts | 1.8 ms | 30 ms | 40 ms |
| | 68 | 132 | `echo` | 199,862 | 1.3 ms | 13 ms | 42 ms |

The third row is the first phase of the run below, without the 20 hosts whose records went with their power.

Claim p99 is 3.6 and 2.4 times `echo`'s, and was 17 ms against 3.7 with 4 devices on other machines. The tail is the busiest host's,
which makes 35,000 operations/s on a single core that it shares with its tunnel: its releases are as slow as its claims. Without it, the last two rows have p99s of 6.2 and 2.8 ms.

### Faults

The same load for 230 s, with 4 devices and 2 managers. The figures are for the 39 hosts that no fault hit, which are the busiest. A power
loss also cleared that machine's `/dev/shm`.

| Phase | Lasts | Operations/s | Claim p50 | p99 | p99 without the busiest host | Small claims refused | Unanswered |
|---|---|---|---|---|---|---|---|
| No fault | 20 s | 174,529 | 1.8 ms | 31 ms | 6.2 ms | 0 | 0 |
| 4 hosts cut off for 10 s | 20 s | 174,619 | 1.7 ms | 27 ms | 5.2 ms | 0 | 0 |
| A host paused for 30 s | 40 s | 174,660 | 1.8 ms | 25 ms | 5.8 ms | 0 | 0 |
| 20 hosts lose power for 6 s | 25 s | 174,890 | 1.7 ms | 28 ms | 5.4 ms | 0 | 0 |
| A device loses power for 5 s | 25 s | 170,323 | 2.2 ms | 96 ms | 35 ms | 2% | 0 |
| A device and a manager vanish; a new device serves after 55 s | 70 s | 172,722 | 4.5 ms | **500 ms** | 36 ms | 22% | 135,451 |
| Afterwards; a new manager starts at the end | 30 s | 174,756 | 1.8 ms | 35 ms | 8.9 ms | 0 | 0 |

There were no violations, no leaked blocks and no healthy hosts fenced. The blocks of each of the 25 fences were free within 185 ms.
`tenure audit` passed on each device's machine; on the two that lost their memory, it covers only the time since.

While a device is away, the hosts want 85% of the pool and only 75% exists. Claims must then search for blocks, which is more than the busiest host's
core can do: its p99 was 1.5 s, and the slowest grant took 4.3 s. Releases wait out their 10 s if their blocks are on the missing device, and count as unanswered.

## More devices

`workloads/flat.toml`: 1,024 workers each keep 64 single-block calls under way for 8 s. They belong to 128 hosts on 64 machines of
4 cores. Each device and each of 2 managers has a machine of its own.

| Devices | Cores each | Machines | Processes | Million operations/s, three runs | Median against one | Worst against one's best | Claim p99, worst run |
|---|---|---|---|---|---|---|---|
| 1 | 2 | 67 | 1,155 | 0.52, 0.59, 0.60 | | | 580 ms |
| 4 | 2 | 70 | 1,158 | 2.32, 2.41, 2.45 | 4.1 × | 3.9 × | 112 ms |
| 8 | 2 | 74 | 1,162 | 4.53, 4.62, 4.72 | 7.8 × | 7.6 × | 55 ms |
| 8 | 8 | 74 | 1,162 | 10.9, 11.3, 12.0 | | | 15 ms |

The 2-core machines were about 90% busy or more, counting time lost to the hypervisor. Their tunnels took about twice what the device did.

## 1,024 hosts on 128 TiB

`workloads/hall.toml`: 3,090 processes. The 16 devices have 8 cores each, and hosts run 16 to a machine of 4 cores.

| Run | Machines | Operations/s | Claim p50 | p99 |
|---|---|---|---|---|
| No fault † | 84 | 1,998,408 | 14 ms | 191 ms |
| 208 hosts lose power for 4 s, twice; figures of the other 816 | 82 | 1,593,000 of their 1,594,000 | 6.0 ms | 19 ms |

The second run is of commit `606e181`. All 16 audits passed in both. Only the first was also checked for leaks, by a merge.

By device, the slowest of the 416 fences took from 0.8 to 1.2 s until its blocks were free, and no other host was fenced. Two managers, of 8 cores each,
did the sweep. Give them fast links: between them they read each device's table.

| Upkeep at this size | Cost |
|---|---|
| 5,120 heartbeats a second and two managers' polls, on an idle device | 14% to 18% of one core |
| The `bulk` thread, with the agents' looks for work | About 6% of one core |
| Carrying those packets through the tunnels | About 1.5 cores |
| Hints and searches for free blocks, under load | 4.6% more requests than calls |

## The history check

[The history check](../../tests/history/README.md#on-separate-machines) ran twice on 9 machines of 1 core: 5 hosts, 2 devices and 2 managers. In each run's 170 s,
hosts were cut off, both ways and one way, were paused and lost power; devices were paused, killed, cut off, wiped and lost power; agents, managers
and workers were killed or paused; and hosts were fenced, banned and given a quota. The code is that of commit `e981190`.

| Workload | Pool | Calls | Processes | Faults | Promises exercised, of 106 | Broken | Uses of a claim whose device had lost its memory | `--skew` |
|---|---|---|---|---|---|---|---|---|
| The usual one | 640 MiB | 651,496 | 54 | 54 | 74 | 0 | 34 | 6 ms |
| `--brim` | 16 GiB | 718,838 | 28 | 32 | 52 | 0 | 457 | 6 ms |

Between them they exercised 76. That code did not yet sync the log, so each device's power loss took the whole of it, and `tenure audit`
and `tenure events` were judged only on the time since.

The machines' clocks differed by up to 44 ms, so the tapes' clocks were set by one machine's, and `--skew` is the most that they then differed,
measured every 2 s. Measure the clocks before you choose `--skew`: a bound that is too small shows double holds that are not there.
