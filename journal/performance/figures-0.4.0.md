# The figures that were published with 0.4.0

These figures are from virtual machines with 32 AMD EPYC cores, of which the devices had 10. The guard, the log and the `switched` latency were on, and workers used TCP.
The builds ran in turn, three times each, and a figure is the median with its range in brackets. Version 0.2.0 is commit `6871616`. [The method](#method) names each table's commit.

A latency runs from when the call was due, so it includes the load generator's lateness. `noop` is the generator alone, and `echo` is the transport with a server that only replies.
The benchmark scores a claim that is [refused with room](../../bench/README.md#the-report) as 10 s, so a p99 of "10 s" means that over 1% were.

Other pages have the figures for [separate machines](machines-0.4.0.md), [placement](../../docs/formats/placement.md#figures), [the device](../../tests/speed/README.md#a-device),
[threads and Python](../../tests/speed/README.md#python) and [the cache](../../docs/reference/cache.md#speed-and-packing). [The policy's page](../../docs/contributors/room.md#what-is-promised) says how soon shares settle.

## A full pool, and failing hosts

Caches keep the pool full, and write every insert. A *take* is `Reserve::take` with `evict=`, and a *claim* is `Worker::claim` with `evict=`. A program that *retries* evicts when it is refused
and asks again, as it must on 0.2.0. These are p99s of an insert, in ms. Nothing was tuned on the two workloads, which are in `workloads/unseen`.

| Workload | Phase | Take | Claim | Retries | Retries on 0.2.0 | `echo` | `noop` |
|---|---|---|---|---|---|---|---|
| `full-night`: 56 hosts, 5 devices, 95,000 inserts/s | 89% full, 170,000 operations/s | 0.39 (0.31 to 0.47) | 2.4 (1.6 to 2.5) | 1.3 (1.2 to 1.4) | 0.91 (0.85 to 1.2) | 0.67 | 0.10 |
| | Filling | 0.24 (0.23 to 0.24) | 1.8 (1.5 to 1.8) | 6.3 (5.3 to 9.7) | 11 (8.2 to 12) | 0.28 | 0.077 |
| | Full | 0.25 (0.22 to 0.29) | 1.5 (1.4 to 1.6) | 4.5 (4.4 to 5.5) | 4.3 (4.2 to 5.6) | 0.28 | 0.082 |
| | 12 hosts lose power, and come back | 0.29 (0.23 to 0.30) | 1.2 (0.92 to 1.2) | 4.1 (3.1 to 4.2) | 12 (12 to 15) | | |
| | A device stalls for 2 s | 0.32 (0.26 to 0.33) | 1.3 (1.0 to 1.4) | 1,986 (1,898 to 2,028) | 1,775 (1,770 to 1,823) | | |
| `full-pages`: 22 hosts, 2 devices, 80,000 inserts/s | 86% full, 140,000 operations/s | 0.18 (0.18 to 0.19) | 0.42 (0.41 to 0.43) | 0.38 (0.36 to 0.44) | 0.33 (0.29 to 0.34) | 0.29 | 0.095 |
| | Filling | 0.17 (0.16 to 0.17) | 0.36 (0.33 to 0.36) | 2.9 (2.8 to 3.4) | 3.1 (3.1 to 4.5) | 0.22 | 0.079 |
| | Full | 0.18 (0.17 to 0.19) | 0.35 (0.35 to 0.36) | 1.8 (1.8 to 1.9) | 1.0 (1.0 to 1.1) | 0.22 | 0.081 |

| In `full-night`, when full | Take | Claim | Retries | Retries on 0.2.0 |
|---|---|---|---|---|
| Release p99, ms | 0.88 (0.49 to 0.91) | | 5.1 (5.0 to 5.4) | 14 (12 to 17) |
| Refused | None | None | 38% | 4.5% |
| The pool that caches hold; that lies idle in reserves | 98.6%; 0.8% | 99.5% | 99.6% | 99.3% |
| CASes that miss | 0.3% | 0.6% | 0.9% | 3.4% |
| Cores of all processes | 13.7 | 24.5 | 26.2 | 20.2 |

In every phase from filling on, at least 99.97% of takes waited for no device, and the worst second's p99 was at most 0.36 ms. An insert took 1.11 to 1.18 packets, and the p99 until its write was answered
was 0.3 to 1.0 ms. The twelve hosts were fenced after 3.0 to 3.1 s, and their 560,000 blocks were free 19 ms later (16 to 21). Meanwhile release p99 was 5.1 ms (3.7 to 18). The stall cost 0.4% of the cache.

### Programs that evict when refused

Such a program still works, but gains little and may lose. Give it [`evict=`](../../docs/users/reserves.md#evicting). On `full-pages`, 0.2.0 asked its caches to give back early, held 98.1% of the pool and refused none.
This version holds 99.5%, so an insert is often a refusal, a release and a claim. These are p99s in ms, on workloads that the shares were tuned on.

| Workload and phase | Retries | Retries on 0.2.0 |
|---|---|---|
| `evict`, the second in which it fills | 20 (19 to 27) | 1.5 (1.3 to 1.5) |
| `evict`, full | 0.61 (0.54 to 0.67) | 1.3 (1.2 to 1.5) |
| `full-mixed`, full | 2.9 (2.5 to 3.9) | 0.96 (0.83 to 2.1) |
| `full-tide`, full | 1.1 (0.94 to 4.4) | 4.4 (4.0 to 6.4) |
| `full-tide`, full again, which overloads the machine | 18 (7.5 to 348) | 30 (10 to 198) |

### Devices, sizes and outages

These are the workloads of `workloads/inserts`, at 100,000 inserts a second. The figures are p99s in ms, and `noop`'s was 0.097. With 4 and 16 devices, claims use 26 to 29 of the machine's 32 cores.

| Workload | Take, full | Claim, full | Claim, filling | Retries, full; CASes missed | A plain claim at 90% full |
|---|---|---|---|---|---|
| `full-1` | 0.19 (0.19 to 0.23) | 0.46 (0.44 to 1.5) | 0.44 (0.40 to 1.0) | 3.4 (3.0 to 5.9); 0.6% | 1.4 (1.1 to 2.8) |
| `full-4` | 0.22 (0.22 to 0.24) | 1.4 (1.3 to 1.5) | 1.6 (1.4 to 2.4) | 7.9 (4.4 to 8.9); 0.6% | 2.6 (2.2 to 3.3) |
| `full-16` | 0.43 (0.29 to 0.56) | 4.1 (3.5 to 4.8) | 19 (19 to 27) | 10 (9.8 to 10); 1.1% | 3.9 (3.6 to 4.1) |

At least 99.91% of those takes waited for no device, and reserves held 0.5% of the full pool in eight runs of nine, and 0.8% in the other. With the trace's sizes, in `heavy`, it is 99.4% of takes and 1.5% of the pool.
Unwritten inserts cost four devices 0.88 of a core in all (0.83 to 0.89).

In `outages`, one device of four is paused, cut off and killed, for 5 s each. A take's p99 is then 0.85 to 1.3 times the steady phase's, and 1.5 times in the worst second.
No take is refused, and under 0.2% of the cache is lost.

## Claims with room

These are plain claims' p99s in µs, with nothing written. `rack` is 64 hosts on 8 TiB, 85% full, at 200,000 operations a second. The top of each range of 0.3.0 is from one disturbed round.

| Workload | Claim | 0.2.0 | `echo` |
|---|---|---|---|
| `rack` | 434 (408 to 496) | 387 (381 to 806) | 272 (256 to 312) |
| `churn`, in its slowest phase | 696 (655 to 1,159) | 718 (672 to 755) | |
| `wide`, at a set rate | 472 (431 to 989) | 377 (368 to 566) | |
| `wide`, flat out | 2,716 (2,620 to 3,688) | 15,973 (13,594 to 17,446) | |

This is `flood.toml`, whose pool is at last asked for 110%. The figures are p99s in µs.

| Devices | 95% full | The same on 0.2.0 | 98% | 100% | Over-asked: grants | Refusals | `echo`, in any phase |
|---|---|---|---|---|---|---|---|
| 1 | 281 (269 to 294) | 259 (237 to 273) | 264 (243 to 268) | 275 (267 to 283) | 437 (428 to 446) | 526 (494 to 531) | 168 to 204 |
| 4 | 344 (331 to 361) | 344 (310 to 349) | 310 (294 to 322) | 383 (374 to 383) | 578 (556 to 617) | 539 (523 to 585) | 200 to 237 |
| 16 | 654 (616 to 735) | 554 (520 to 577) | 520 (464 to 544) | 716 (712 to 828) | 1,224 (1,191 to 1,409) | 810 (744 to 962) | 294 to 340 |

## What one device serves

`single.toml` claims single blocks, which Valkey can do too. Each way's first row is the highest rate tried whose median p99 was under 1 ms, and its second is a higher one.

| Way | Operations/s | p99, ms | The server's cores | Operations/s for each |
|---|---|---|---|---|
| Takes | 3.2 million | 0.82 (0.78 to 0.87) | 2.3 (2.3 to 2.9) | 1.4 million |
| | 6.4 million | 4.2 (4.1 to 4.4) | 4.8 | |
| Plain claims | 200,000 | 0.33 (0.32 to 0.34) | 5.1 | 40,000 |
| | 800,000 | 1.1 (1.1 to 1.2) | 7.1 | 113,000 |
| Valkey, with 8 `io-threads` | 50,000 | 0.46 (0.39 to 1.2) | 2.7 | 18,000 |
| | 100,000 | 1.1 (0.49 to 1.6) | 3.6 | 28,000 |

Overloaded, takes reach 23.7 million operations a second (22.6 to 24.0), and Valkey about 190,000.

## Method

| Figures | Commit | Cores waited for other guests | The runs |
|---|---|---|---|
| `full-night`'s p99s of takes and claims, its time from fence to free, and `rack`'s first column | `2ab18c9` | At most 0.4% | [The journal](release-0.4.0.md) |
| All but those above and below | `237bc19` | Under 0.6% of the time, but 1.8% in one round | [final.txt](final.txt) |
| Unwritten inserts | `7989b22` | 0.8% | [The journal](../renewal.md#the-devices-cores) |
| `heavy` and `outages`, in two runs | `9514ee6` | 14% | [full-pool-disturbed.txt](full-pool-disturbed.txt) |
| `flood`, `single` | `6ff1c4a` | 0.6% | [plain.txt](plain.txt) |

`2ab18c9` is of this release, and the other commits are of 0.3.0. The last two are from before idle room was lent, which changes when a full pool refuses. A virtual machine's speed changes by the hour, so compare only figures of one commit.
[`scripts/measure.py`](../../bench/README.md#repeated-runs) cut some phases short, and each file begins with its commands. For example:

```sh
scripts/setup bench && make && export PATH=$PATH:$PWD/.tools/bin
for round in 1 2 3; do
  python3 scripts/measure.py full-night:take,claim,evict,noop,echo
  python3 scripts/measure.py full-night --build ../previous/build   # 0.2.0, built
done >runs.txt
python3 scripts/measure.py --medians <runs.txt
```

The journal has [every example workload against 0.2.0, with its losses and a profile](release-0.3.0.md), [a comparison with the first baseline](before-lending.md), and the figures that were published for
[0.2.0](release-0.2.0.md) and [0.1.0](release-0.1.0.md).
