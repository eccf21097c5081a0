# A fifth of 1,024 hosts reboot, on separate machines

## The question

Do 1,024 hosts keep every second's take p99 under 20 ms, and have a fenced host's blocks free within 2 s, while a fifth of them reboot, on links that are limited by packets?
[The last such run](machines-0.4.0.md) had a worst second of 406 ms, and took 12 s to free blocks, which broke promise 4.

One machine cannot answer it. `inserts/hall-reboot.toml` makes a million inserts a second from 2,048 workers, and 32 cores are saturated at times by `inserts/half-reboot.toml`, with 36,000.
Shaped links on one machine limit bytes, and have no round trip of 2 ms.

The smallest cluster that carries the load is the last run's, with half the cores for the devices, which used 14 of their 128: 64 machines of 4 cores for the hosts, 16 of 4 for the devices, and 2 of 2 for the managers.

## The answer

**Yes.** From the crash on, the worst second was 3 to 6 ms, and the slowest fence had its blocks free in 0.3 s.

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

A device's machine moved about 110,000 TCP segments a second in the full pool, and up to 164,000 while the hosts came back. Two of its four cores were busy, and its tunnel had most of that.
It sent 73 Mbit/s, where 0.4.0 needed over 100. So the limit of 90 Mbit/s, under which 78% of 0.4.0's inserts timed out, hardly binds now. The counters still showed means of up to 134 Mbit/s under it, so it is not exact.

The earlier run was on other machines, and the changes since were not run one by one. [On one machine](../sweeping-a-busy-link.md), packed frames mended the tail and the `sweep` request the reclaim.

## A second question

`half-reboot.toml` then led to new rules for lateness and for a pool that runs out of room. Both go by round trips, which one machine lacks. Do the targets still hold with them?
And since 90 Mbit/s hardly binds any more, do the promises hold through the reboot at 60, where the links are full? The cluster is the same.
