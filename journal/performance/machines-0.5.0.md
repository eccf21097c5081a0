# A fifth of 1,024 hosts reboot, on separate machines

## The question

Do 1,024 hosts keep every second's take p99 under 20 ms, and have a fenced host's blocks free within 2 s, while a fifth of them reboot, on links that are limited by packets?
[The last such run](machines-0.4.0.md) had a worst second of 406 ms, and took 12 s to free blocks, which broke promise 4.

One machine cannot answer it. `inserts/hall-reboot.toml` makes a million inserts a second from 2,048 workers, and 32 cores are saturated at times by `inserts/half-reboot.toml`, with 36,000.
Shaped links on one machine limit bytes, and have no round trip of 2 ms.

The smallest cluster that carries the load is the last run's, with half the cores for the devices, which used 14 of their 128: 64 machines of 4 cores for the hosts, 16 of 4 for the devices, and 2 of 2 for the managers.

## The answer

**Yes, on machines that get their cores.** From the crash on, the worst second was 3 to 6 ms, and the slowest fence had its blocks free in 0.3 s.

The code was `02dfc318`, run by `scripts/machines.py` with `--replace --reserve auto`, encrypted, on virtual machines (AMD EPYC) that are joined by tunnels with an idle round trip of about 2 ms.
At 24 s, 13 machines with 208 hosts were cut off and lost power, so no peer heard of it. They were started again 7 s later. The figures are of the other 816 hosts, and p99s are in ms.

| | Run 1 | 2 | 3 | Devices' links held to 90 Mbit/s | `noop` |
|---|---|---|---|---|---|
| Take p50 in the full pool, µs | 68 | 62 | 71 | 60 | 39 |
| Its p99 | 1.7 | 1.1 | 2.3 | 1.0 | 0.6 |
| Take p99 in the 20 s of the reboot | 1.8 | 1.3 | 2.2 | 1.0 | 0.4 |
| **The worst second from then on** | 3.0 | 4.6 | 5.9 | 3.7 | 1.7 |
| The slowest single take in those 20 s | 225 | 142 | 268 | 203 | 16 |
| The worst second as the pool first filled | 6.4 | 3.0 | 5.3 | 5.9 | 0.8 |
| The run's first second | 22 | 30 | 19 | 121 | 1.1 |
| **The slowest fence to free,** of 13.6 million blocks in all | 161 | 175 | 288 | 118 | |
| The devices' cores in the full pool | 8.9 | 8.5 | 8.2 | 8.6 | |

In each run all 38 million takes were granted. No block leaked or was held twice, no stamp changed, and no healthy host was fenced. All 64 audits read their logs from the start, and found 208 fences and no violation.
A dead host sends nothing, so no write after a fence was tried.

**The first second of a run is over 20 ms** in three runs of four. The load steps from nothing to two million operations a second there. Its cause was not looked into.

Two of a device's four cores were busy in the full pool, and only 0.55 of that was the device. The rest was its tunnel and the kernel.
The limit of 90 Mbit/s, under which 78% of 0.4.0's inserts timed out, showed only in the first second. A machine's own counters are no guide to its link: they read up to 149 Mbit/s under that limit, probably because they count the tunnel's copy too.

The earlier run was on other machines, and the changes since were not run one by one. [On one machine](../sweeping-a-busy-link.md), packed frames mended the tail and the `sweep` request the reclaim.

## A second question

`half-reboot.toml` then led to new rules for lateness and for a pool that runs out of room. Both go by round trips, which one machine lacks. Do the targets still hold with them?
And since 90 Mbit/s hardly binds any more, do the promises hold through the reboot at 60, where the links are full? The cluster is the same.

**The promises held. The times settle nothing,** because these were other machines, whose hosts were far busier. So the earlier code ran there too. Each column is one run, and p99s are in ms.

| | `c8271226` | `67a66f49`, before those rules | `c8271226`, at 60 Mbit/s | `noop` | The first machines |
|---|---|---|---|---|---|
| Cores stolen, of 4: the median machine; the worst | 0.35; 2.6 | 0.31; 2.5 | 0.14; 2.9 | | 0.05 to 0.19; 0.7 to 1.7 |
| Take p99 in the full pool | 15 | 52 | 66 | 5.8 | 1.0 to 2.3 |
| In the 20 s of the reboot | 26 | 24 | 24 | 5.3 | 1.0 to 2.2 |
| The worst second from then on | 102 | 60 | 141 | 5.9 | 3.0 to 5.9 |
| The slowest fence to free | 1,640 | 1,100 | 611 | | 118 to 288 |
| CASes missed | 19% | 16% | 17% | | 3 to 4% |
| Held at the end | 96% | 90% | 94% | | 99% |

No take was refused or timed out, nothing leaked, no healthy host was fenced, and all 48 audits passed. The earlier code's run began before some workers had filled the pool, which the benchmark counts as a failed run.

**So the target of 20 ms is missed when a device's machine gets under half of its cores,** before any reboot and with either code. A lead, not followed up: CASes missed in every phase, even at 90% full, and 4 to 10% of the pool stayed unused.
Workers may shun the slow device, whose free blocks keep shares from binding, and so race for the others' last blocks for ever.

## 384 hosts on one machine

`inserts/half-reboot.toml` with `--replace --reserve auto`, on a guest of 32 AMD EPYC cores that ran nothing else. The aims are every second's p99 under 20 ms, and blocks free 2 s after each fence. Times are in ms.

| Code | Stolen, s | As the pool first runs out | The kill | The agents start | The newcomers fill it | Fence to free |
|---|---|---|---|---|---|---|
| `02dfc318` | 20 | 1,282 | 16 | 7.8 | 701 | 19 |
| | 1.6 | 1,616 | 15 | 6.8 | 239 | 27 |
| | 0.4 | 641 | 7.3 | 8.1 | 195 | 23 |
| With the rules of `e93da97d` | 0.6 | 2.1 | 11.5 | 4.4 | 4.9 | 16 |
| | 1.5 | 1.7 | 9.1 | 6.1 | 4.0 | 16 |
| | 391 | 2,034 | 159 | 43 | 10,780 | 66 |
| `c8271226` | 2.0 | 2.3 | 9.1 | 4.8 | 1.6 | 14 |

Every promise held in all seven. Other seconds were near 1 ms, but for the run that lost a third of its cores. That one had not recovered when it ended, 12 s after the newcomers had filled the pool, and missed a third of its CASes.

**The reboot was never the trouble, but the moment at which room runs out.** All devices fill together, some tenths of a second before shares bind, and every worker then dialled all 16.
At half the size the kernel counted 8,040 dials in that second, and 1,449 with [the new rules](../one-rule-for-lateness.md), which keep a worker at home from when few blocks are free. The worst second went from 667 to 6 ms there.
The rows were not run alternately, and the rules were not timed apart.
