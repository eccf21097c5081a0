# The figures of release 0.2.0, as they were published

"Now" is commit `6871616`, and the commands are those of its `scripts/`.

These figures compare this version with 0.1.0, which is commit `a4be0d3`, on one virtual machine with 32 AMD EPYC cores. The two ran in turn, three times
each, and a figure is the median with its range in brackets. The guard, the log and the `switched` latency were on, and workers used TCP unless a row
says otherwise. The devices had 10 of the cores.

A claim's latency runs from when it was due, so it includes the load generator's lateness. `echo` is the same transport with a server that only replies.
*Cores* counts every process, the load generator included. A virtual machine's speed changes by the hour, so compare figures only within one table.

## Claims and their cost

This is `workloads/rack.toml`: 64 hosts on 8 TiB, 85% full, for 2 s at each rate. Latencies are in µs.

| Operations/s | Target | Claim p99 | Release p99 | Cores | Of those, the device's |
|---|---|---|---|---|---|
| 20,000 | 0.1.0 | 231 (210 to 267) | 250 | 7.8 | 6.1 |
| | Now | 373 (371 to 386) | 365 | 2.8 | 0.7 |
| | `echo` | 250 (234 to 268) | 260 | 2.3 | 0.6 |
| 200,000 | 0.1.0 | 361 (340 to 398) | 383 | 20.0 | 8.3 |
| | Now | 383 (373 to 398) | 387 | 17.4 | 5.3 |
| | `echo` | 276 (262 to 287) | 285 | 14.4 | 4.6 |
| 800,000 | 0.1.0 | 6,409 (4,880 to 24,606) | 5,642 | 31.1 | 9.8 |
| | Now | 5,610 (4,876 to 8,978) | 5,069 | 29.3 | 7.9 |
| | `echo` | 1,629 (1,414 to 1,643) | 1,652 | 28.3 | 7.6 |

At a low rate the device's threads sleep between requests, which saves cores and lengthens the tail. At 800,000 a second the machine is saturated.

`workloads/single.toml` claims single blocks, which Valkey can do too.

| Target | Claim p99 at 100,000/s, µs | At 200,000/s, µs | Operations/s with 64 calls under way in each worker |
|---|---|---|---|
| 0.1.0 | 249 (238 to 254) | 280 (275 to 283) | 9.0 million (8.6 to 9.4) |
| Now | 239 (228 to 269) | 275 (274 to 308) | 10.4 million (9.6 to 11.2) |
| `echo` | 192 (189 to 237) | 228 (222 to 239) | 24.5 million (23.9 to 24.7) |
| Valkey, with 8 `io-threads` | 1,449 (1,423 to 3,092) | Overloaded: 0.27 to 1.8 s | 0.23 million (0.23 to 0.25) |

## When every claim is written

This is `workloads/written.toml`, for 3 s at 200,000 operations a second.

| Target | Claim p99 | Release p99 | Refused | Cores |
|---|---|---|---|---|
| 0.1.0, which reached 163,000 a second | 691 µs (675 to 737) | 4.4 s (4.2 to 4.4) | 23% | 25.3 |
| Now | 534 µs (508 to 740) | 736 µs (679 to 997) | 0 | 26.3 |
| `echo` | 335 µs (315 to 697) | 435 µs (405 to 783) | | 23.0 |

## Loads that nothing was tuned on

These are the workloads in `workloads/unseen`. With several devices, the benchmark now gives each more threads than it gave 0.1.0's.

| Workload | Target | Claim p99, µs | Release p99, µs | Refused | Cores |
|---|---|---|---|---|---|
| `serving`: 96% full, every claim written | 0.1.0 | 484 (392 to 576) | 64,931 | 0 | 24.4 |
| | Now | 467 (465 to 586) | 1,124 | 0 | 21.0 |
| | `echo` | 271 (253 to 274) | 356 | | 15.9 |
| `brimming`: asked for more than it has | 0.1.0 | 3,618 (3,202 to 5,211) | 1,405 | 87% | 25.7 |
| | Now | 2,581 (2,073 to 3,042) | 1,753 | 67% | 27.1 |
| | `echo` | 292 (286 to 315) | 317 | | 14.1 |
| `roomy`: 60% full, at 70,000 a second | 0.1.0 | 225 (221 to 244) | 235 | 0 | 11.5 |
| | Now | 253 (232 to 255) | 251 | 0 | 6.6 |
| | `echo` | 196 (189 to 206) | 201 | | 5.8 |
| `roomy`, flat out | 0.1.0, at 3.4 million a second | 626 (614 to 677) | 692 | 0 | 28.8 |
| | Now, at 3.3 million | 959 (924 to 1,083) | 966 | 0 | 28.1 |
| | `echo`, at 4.1 million | 732 (671 to 748) | 734 | | 27.5 |

## Shared memory, reserves and recovery

These come from a separate set of runs, during which other guests kept the machine's cores waiting about 3 to 6% of the time. The first four rows are of `rack.toml` at
200,000 operations a second.

| Measure | 0.1.0 | Now |
|---|---|---|
| Shared memory: claim p50 from its sending | 10.4 µs (9.8 to 11.0) | 13.7 µs (13.1 to 14.5) |
| Shared memory: claim p99 | 551 µs (314 to 891) | 304 µs (288 to 327) |
| Reserves of up to 1,024 blocks: p50 from the call; p99, with the 1 GiB claims | | 1.4 µs; 296 µs (291 to 382) |
| The same: requests for each operation; 1 GiB claims refused | | 0.06; 1.3% (0.1 to 1.3) |
| From a host's crash until its fence | 3.0 s | 2.9 s (2.9 to 3.0) |
| From the fence until its 60,000 blocks are free | 27 ms (23 to 141) | 25 ms (20 to 32) |
| The same for twenty such hosts | 55 ms (49 to 57) | 31 ms (29 to 67) |

In runs of 30 s, those reserves held 0.5% of the pool on average, and 3% at the start.

## Repeating this

`scripts/measure.py` shortens each phase to a few seconds, and prints a line for each result. Version 0.1.0 was built with this version's workload keys, by
cherry-picking `b4b4afb` and `67e4593`, which change only the benchmark.

```sh
scripts/setup bench && make && export PATH=$PATH:$PWD/.tools/bin
for round in 1 2 3; do python3 scripts/measure.py cost single written unseen shm reclaim; done >runs.txt
python3 scripts/measure.py --medians <runs.txt
python3 scripts/measure.py cost:tenure --build ../previous/build   # another checkout, built
python3 scripts/measure.py rack:tenure --options="--reserve 1024"
```

The job `curve` gives claim p99 against load, which `gnuplot -c scripts/latency.gnuplot runs.txt` draws. [The journal](release-0.1.0.md) keeps
the figures that were published for 0.1.0, with its comparison against the first baseline, commit `12d02de`.
