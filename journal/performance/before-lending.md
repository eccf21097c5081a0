# Figures from before idle room was lent

These are of commits `4ce9266` and `6ff1c4a`, on quiet machines, and of `9514ee6`, on a disturbed one. [The performance page](figures-0.4.0.md) has the later ones.
The losses of programs that evict when refused led to [lending](../water-level.md), and the three `full-*` workloads were then tuned on.
The runs are in [full-pool.txt](full-pool.txt), [full-pool-disturbed.txt](full-pool-disturbed.txt) and [plain.txt](plain.txt).

## A full pool, and failing hosts

Caches keep the pool full, and write every insert. A *take* is `Reserve::take` with `evict=`, and a *claim* is `Worker::claim` with `evict=`. On 0.2.0 a program evicts when it is refused, and asks again.
These are p99s of an insert, in ms. Nothing was tuned on the three `full-*` workloads, which are in `workloads/unseen`.

| Workload and inserts a second | Phase | Take | Claim | 0.2.0 | `echo` | `noop` |
|---|---|---|---|---|---|---|
| `power`: 64 hosts, 8 TiB, 100,000 | Full | 0.19 (0.18 to 0.21) | | 20 (18 to 27) | | |
| | 20 hosts lose power | 0.18 (0.18 to 0.19) | | 19 (18 to 32) | | |
| | They come back for their shares | 0.20 (0.20 to 0.22) | | 9.1 (7.3 to 11) | | |
| `full-joiners`: 100 hosts, 8 devices, 110,000 | Filling | 0.22 (0.20 to 0.23) | 4.4 (3.7 to 5.0) | 33 (33 to 52) | | |
| | Full | 0.23 (0.22 to 0.23) | 1.7 (1.7 to 1.9) | 46 (40 to 62) | 0.34 | 0.085 |
| | 10 of the hosts join | 0.24 (0.23 to 0.25) | 2.0 (1.9 to 2.0) | 287 (195 to 10 s) | | |
| | A device stalls for 2.5 s | 0.25 (0.25 to 0.26) | 1.9 (1.9 to 2.0) | 1,925 (1,823 to 2,743) | | |
| `full-mixed`: two sizes, 3 devices, 90,000 | Full | 0.23 (0.19 to 0.23) | 0.49 (0.47 to 0.50) | 0.78 (0.71 to 0.93) | 0.28 | 0.089 |
| `full-tide`: 30 hosts, 2 devices, 70,000 | Full | 0.19 (0.18 to 0.21) | 0.38 (0.38 to 0.41) | 6.0 (4.4 to 6.7) | 0.27 | 0.092 |
| The same, 130,000 | Full again | 0.22 (0.21 to 0.28) | 0.91 (0.76 to 1.1) | 76 (28 to 99) | 0.29 | 0.095 |

| Measure, in those runs | With takes | 0.2.0 |
|---|---|---|
| Takes that were refused; that waited for no device | None; 99.95% or more | |
| p99 until the insert's write is answered, when full | 0.35 to 0.43 ms, and 1.1 ms on 8 devices | |
| The pool that lies idle in reserves; that caches hold | 0.7 to 1.2%; 96.2 to 98.5% | |
| Packets for each insert | 1.10 to 1.18 | |
| Cores of all processes, in `power` when full | 13.6 (13.3 to 14.0) | 25.3 (24.9 to 26.0) |
| p99 of the worst second while the 20 hosts come back | 0.34 ms (0.28 to 0.40) | 21 ms (19 to 59) |
| From the power loss until the last fence | 3.0 s (3.0 to 3.1) | 3.0 s |
| From a fence until the host's blocks are free, for the slowest of 20 with 1.3 million in all | 23 ms (21 to 24) | 76 ms (45 to 83) |
| The cache that the device's stall cost | 0.3% (0.1 to 0.5) | |

On `full-mixed`, 0.15 to 0.4% of claims with `evict=` are refused, some of them with room.

### Programs that evict when refused

Such a program still works, but gains little and may lose. Give it [`evict=`](../../docs/users/reserves.md#evicting).
These p99s, in ms, are from a disturbed machine, whose cores waited for other guests 14% of the time. So are the next section's.

| Workload | Evicting when refused | The same on 0.2.0 | Take | `echo` |
|---|---|---|---|---|
| `power`, full | 26 (23 to 37) | 94 (50 to 121) | 2.3 and 3.1 | |
| `power`, 20 hosts lose power | 24 (23 to 34) | 91 (59 to 133) | 2.1 and 2.5 | |
| `full-joiners`, full | 118 (91 to 930) | 10 s (67 to 10 s) | 3.3 (2.8 to 3.5) | 5.1 (3.0 to 7.4) |
| `full-joiners`, a device stalls | 10 s | 10 s (2,686 to 10 s) | 3.5 (1.9 to 4.8) | |
| `full-mixed`, full | 31 (7.7 to 45) | 6.0 (1.7 to 12) | 2.9 (0.22 to 4.0) | 4.4 (0.59 to 4.5) |
| `full-tide`, full | 50 (14 to 73) | 30 (28 to 47) | 1.7 (0.30 to 3.0) | 3.3 (2.7 to 4.6) |
| `full-tide`, full again | 1,560 (1,211 to 1,608) | 590 (322 to 1,563) | 3.5 (0.47 to 4.7) | 4.3 (0.61 to 4.7) |
| `evict.toml`, full, one run | 10 s | 13 | | |

### Devices, sizes and outages

These are the workloads of `workloads/inserts`, at 100,000 inserts a second into a full pool, in two runs each. Both runs are shown. `noop`'s p99 was 0.16 to 0.40 ms.

| Workload | Take p99, ms | Takes with no wait: full; filling | Idle in reserves | Packets an insert | Claim p99, ms | Evicting when refused: p99, ms; CASes missed |
|---|---|---|---|---|---|---|
| `full-1` | 2.0, 3.4 | 100%; 100% | 0.5% | 0.92, 1.01 | 8.5, 9.2 | 19, 26; 1.1% |
| `full-4` | 2.7, 4.2 | 100%; 99.99% | 0.5% | 0.90, 0.98 | 11, 24 | 26, 32; 1.6% |
| `full-16` | 3.7, 3.9 | 100%; 99.81, 99.91% | 0.6% | 0.98 | 25, 26 | 74, 80; 8% |
| `skewed` | 2.5, 3.7 | 99.95, 100%; 99.80, 99.99% | 0.4% | 0.80, 0.88 | | |
| `heavy` | 3.1, 4.1 | 99.4%; 99.5% | 1.5% | 0.95, 1.00 | | |
| `unwritten`, on 1.1 and 1.4 of the devices' cores | 0.43, 1.6 | 100%; 100% | 0.5% | 0.14 | | |

## Claims with room

These are the first phases of the unseen workloads, 80 to 92% full, with every claim written. The figures are claim p99s in ms. The first baseline is commit `12d02de`.
It cannot evict, so it ran only this phase, and with all hosts present.

| Workload | First baseline | 0.2.0 | Plain claim | Take | `echo` |
|---|---|---|---|---|---|
| `full-joiners`, 200,000 operations/s | 19 (14 to 21) | 9.1 (6.8 to 9.7) | 3.0 (2.4 to 3.2) | 0.38 | 1.5 (1.2 to 1.7) |
| `full-mixed`, 160,000 | 1.1 (1.0 to 3.1) | 0.63 (0.53 to 0.75) | 0.84 (0.68 to 1.0) | 0.27 (0.24 to 0.30) | 0.34 (0.31 to 0.50) |
| `full-tide`, 120,000 | 1.0 (1.0 to 2.8) | 0.37 (0.36 to 0.44) | 0.45 (0.41 to 0.46) | 0.20 (0.20 to 0.22) | 0.29 (0.28 to 0.32) |

This is `rack.toml`: 64 hosts on 8 TiB, 85% full. A plain claim costs about a tenth more than in 0.2.0. At 800,000 a second the machine is saturated.

| Operations/s | Claim p99, µs | 0.2.0 | `echo` | Cores of all processes: now; 0.2.0; `echo` |
|---|---|---|---|---|
| 20,000 | 404 (403 to 461) | 372 (331 to 414) | 248 (237 to 327) | 3.1; 2.7; 2.3 |
| 200,000 | 402 (357 to 439) | 353 (342 to 431) | 265 (261 to 303) | 18.5; 16.5; 14.1 |
| 800,000 | 5,113 (4,612 to 6,606) | 4,291 (3,581 to 4,469) | 1,486 (1,485 to 2,034) | 29.2; 29.3; 28.3 |
