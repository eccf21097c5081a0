# The figures of release 0.1.0, as they were published

Each run had one virtual machine with 32 cores of AMD EPYC and 125 GiB, of which the device or peer had 10 cores. The guard, the log
and the `switched` latency were on. [On many machines](machines-0.1.0.md) has the figures for a network.

A figure is the median of three alternating runs, with their range. It is from a family 26 processor unless marked ‡, which is
the older and slower family 25, or †, which is that too while other guests kept its cores waiting up to 12% of the time.

## Claims

64 hosts on 8 TiB, at 200,000 operations/s over TCP unless the row says otherwise. A claim's latency runs from when it was
due. `echo` is the transport with nothing behind it, and `noop` the load generator alone: see [the benchmark](../../bench/README.md).

| Measure | Tenure | Beside | Target | Result | Job |
|---|---|---|---|---|---|
| p99, `single.toml` | 188 µs (169 to 215) | Valkey: 854 µs (818 to 4,625) | 1/3 of Valkey's | 0.22 ×, but **missed** at the machine's best: 0.65 × | `single` |
| | | `echo`: 166 µs (144 to 167) | 1.25 × `echo` | met: 1.13 × | |
| p99, `rack.toml` | 212 µs (194 to 309) | `echo`: 174 µs (166 to 225) | 1.5 × `echo` | met: 1.22 × | `rack` |
| p99 at 800,000 operations/s | 538 µs (531 to 594) | `echo`: 385 µs (316 to 441) | | | `curve` |
| Healthy hosts' p99 in the worst second of `storm.toml` | 342 µs (261 to 994) | Before it: 238 µs (210 to 249) | 2 ×, and 1 ms | met: 1.4 ×, but over 4 × in one run | `storm` |
| Highest rate with p99 under 1 ms | 1.60 million/s (1.23 to 1.67) | Valkey: 250,000/s at best | 8 × | **missed**: 6.4 × | `search`, `curve` |
| Operations/s at depth 64 | 11.6 million (11.4 to 13.7) | Valkey: 336,000 (259 to 339); `echo`: 39 million | 30 × | met: 34 × | `single` |
| Shared memory, `rack.toml`: p50 from send | 8.2 µs (7.4 to 9.9) | `echo`: 1.9 µs | 5 µs | **missed** | `shm` |
| The same: p99 | 171 µs (165 to 196) | `noop`: 121 µs; `echo`: 140 µs | `noop` + 25 µs | **missed**: + 50 µs | `shm` |
| Others' p99 while 8 hosts store 4.0 GB/s | 481 µs (392 to 506) | Without: 217 µs (195 to 219) | 2 × | **missed**: 2.2 × | `stream` |

- A virtual machine's speed changes by the hour. [At its best](family-26-faster.txt), with commit `606e181`, it gave p99s of 167 µs
  against Valkey's 255, 2.8 million/s under 1 ms and 4.8 µs over shared memory, and met every target but the first. [At its worst](family-26-slowest.txt)
  it gave 287 µs against `echo`'s 230, and Valkey could not carry the load. [Run in turn](in-turn.txt), this code and that of `8165655`, which followed `606e181`, do not differ.
- The first target is met only where 200,000/s is near Valkey's limit. A third of its best p99 is 85 µs, which is less than the generator's own lateness: see `noop`.
  From the sending of a claim, the median is 29 µs on `rack.toml`, against 19 µs for `echo`. [The journal](../speed.md) has the profiles.
- Valkey had 8 `io-threads`, which gave a lower p99 than 4 or 6, and a pool of 1 TiB in `curve` and `search`. One slow trial ends a search, so its
  searches gave only 100,000/s. The table takes its best point in any run of `curve` instead.

![Claim p99 against load, for Tenure, Valkey and echo](latency.svg)

The older processor gives longer tails, and a disturbed machine far longer. These are p99s; the last two rows are single runs:

| Setting | `single.toml` | `rack.toml` | `echo` on `rack.toml` | Operations/s at depth 64 |
|---|---|---|---|---|
| As above ‡ | 271 µs (255 to 272) | 325 µs (322 to 336) | 245 µs (234 to 259) | 8.9 million |
| As above † | 528 µs (372 to 803) | 557 µs (444 to 1,372) | 304 µs (299 to 966) | 8.1 million |
| `--server-cores 0` † | 3.5 ms | 4.8 ms | 2.5 ms | 4.9 million |
| `--encrypt` † | 2.0 ms | 2.4 ms | 1.8 ms | 6.8 million |

[Placement](../../docs/formats/placement.md#figures) has the figures for a pool that is nearly full.

## Reserves

These are [takes from a reserve](../../docs/users/reserves.md) with releases in the background, and not the figures of `claim`. The command is
`tenure-bench workloads/rack.toml --reserve 1024`, over TCP on a family 25 processor. Version 0.1.0 and `noop` ran the same workload for 10 s, in turn with it.
No claim was refused.

| Measure | With reserves | Beside | Target | Result |
|---|---|---|---|---|
| p50 from send | 1.32 µs (1.26 to 1.40) | 0.1.0: 55 µs; `noop`: 0.11 µs | 1 µs | **missed** |
| Small claims' p99 | 199 µs (188 to 203) | `noop`: 111 µs (107 to 112); 0.1.0: 613 µs (387 to 1,080) | 1.25 × `noop` | **missed**: 1.8 × |
| Requests for each operation | 0.068 | 0.1.0: 1.03 | 0.2 | met |
| Share of the pool in reserves | 0.51% on average; 3.0% in the first second | | 1% | met, once they have shrunk from their ceiling |
| The device's cores | 1.06 (1.01 to 1.10) | 0.1.0: 8.35 | a tenth | **missed**: an eighth |
| All cores, with the load generator's | 8.2 (7.9 to 8.4) | 0.1.0: 21.3; `noop`: 3.7 | | |

One thread on an idle cluster, over TCP. A take and its release are two operations, and the worker used 1.0 to 1.3 cores.

| Caller | Figure | Command |
|---|---|---|
| C++, 4 blocks, 10,000 takes/s | p50 0.19 µs; p99 25 µs | `library_speed DIR reserve` |
| The same, as fast as it can | 2.3 million operations/s (2.1 to 2.4); p50 0.14 µs; p99 1.2 µs | the same |
| Python, 1 block from a reserve of 1,024 | 1.73 million operations/s (1.47 to 2.05) | `reserve_speed.py` |
| The same, 4 blocks; 1 block from a reserve of 64; 1 block under asyncio | 1.05 million (0.93 to 1.12); 0.91 million; 1.06 million (0.93 to 1.19) | the same |

## Recovery

| Measure | Figure | Target | Result | Job or command |
|---|---|---|---|---|
| Fence to all free under load, a host of 60,000 blocks | 9 ms (8 to 9) | 50 ms | met | `reclaim` |
| The same, twenty such hosts | 28 ms (25 to 41) | 250 ms | met | `reclaim` |
| Crash or stall to fence | 3.06 s (3.01 to 3.06) | 3.5 s | met | `reclaim` |
| A rebooted host's first claim, on another, busy machine | 25 ms; worst of 7, 34 ms | 100 ms | met | `tests/speed/recovery.py` |

## Everything else

One caller on an otherwise idle cluster. Each is the median of many calls in one run.

| Measure | Figure | Target | Job or command |
|---|---|---|---|
| C++, TCP: a claim of 400 blocks; of 11,280 | 19 µs; 239 µs | | `large` |
| Python, shared memory: claim and release of 1 block; 400; 11,280 | 6 µs; 89 µs; 261 µs | | `worker_speed.py` |
| The same over TCP | 25 µs; 98 µs; 327 µs | | `worker_speed.py` |
| A hand-over of 1 GiB over TCP, from `give` until `accept` returns ‡ | 1.0 ms; worst of 31, 1.5 ms | 2 ms: met | `cluster_speed.py` |
| Defragmenting 128 GiB, 85% full, until a 1 GiB claim succeeds ‡ | 97 ms; worst of 3, 99 ms | 1 s: met | `cluster_speed.py` |
| `tenure up` with 64 hosts and 8 TiB, and a worker joining each ‡ | 447 ms | | `cluster_speed.py` |
| `tenure status`; `tenure check`, with 3.5 million blocks held ‡ | 15 ms; 175 ms | | `cluster_speed.py` |
| `tenure audit` of 2.8 million records † | 16 million/s (12 to 16) | 10 million: met | `time`, after `tenure-bench --keep` |
| `tenure log`; with `--block` † | 2.9 million/s; 25 million/s | | the same |
| Cache `set`; `get_into`, of 64 B † | 374 µs; 169 µs. In batches, 42 µs; 18 µs | | `cache_speed.py` |
| The same, of 3.12 MiB † | 2.0 GB/s; 2.9 GB/s. In batches, 2.4; 4.7 | | `cache_speed.py` |

Reads and writes from Python, over shared memory and then TCP. A first write includes its claim and release, and the device
must get memory for it. The last column is one bare `memcpy`, and one bare loopback socket, on the older processor.

| Size | First write | Rewrite | `read_into` | Bare ‡ |
|---|---|---|---|---|
| 64 B | 14, 41 µs | 2, 11 µs | 2, 11 µs | |
| 4 KiB | 15, 45 µs | 3, 13 µs | 3, 14 µs | |
| 64 KiB | 42, 79 µs | 6, 28 µs | 7, 28 µs | |
| 2 MiB | 1.9, 1.9 GB/s | 12.7, 5.3 GB/s | 15.4, 5.3 GB/s | 38, 3.1 GB/s |
| 32 MiB | 1.8, 1.8 GB/s | 7.8, 3.6 GB/s | 6.6, 4.1 GB/s | 12, 1.7 GB/s |
| 1 GiB | 1.9, 1.7 GB/s | 7.9, 5.5 GB/s | 6.7, 4.4 GB/s | 17, 2.4 GB/s |

## Against the `baseline` tag

Four alternating runs each †, with all cores shared, of the workloads in `workloads/untuned`. No change was made for the sake of the first four.
Placement was tuned on a workload much like `full.toml`, and on `wide.toml`.

| Workload | Measure | `baseline` | Now | Change |
|---|---|---|---|---|
| `hot.toml`: 12 skewed hosts, 92% full | p99 at 330,000/s | 1.3 ms (0.8 to 1.5) | 0.9 ms (0.7 to 1.0) | within the noise |
| | Operations/s at depth 24 | 2.53 million (2.32 to 2.73) | 3.38 million (3.24 to 3.50) | 33% more |
| `tide.toml`: 2 devices, demand swinging around 98% | p99 at 240,000/s | 273 ms (245 to 341) | 5.8 ms (5.6 to 6.6) | 47 times lower |
| | Operations/s at depth 6 | 0.55 million (0.43 to 1.03) | 1.14 million (1.11 to 1.16) | 2.1 times |
| `lumpy.toml`: 4 devices, 88% full, rare large claims | p99 at 270,000/s | 374 ms (345 to 421) | 2.1 ms (1.8 to 2.6) | 180 times lower |
| | Operations/s at depth 16 | 0.50 million (0.47 to 0.63) | 1.94 million (1.89 to 2.15) | 3.9 times |
| `shelf.toml`: 192 GiB, 14 workers, long bursts | p99 at 90,000/s | 222 µs (216 to 254) | 211 µs (208 to 219) | within the noise |
| | Operations/s at depth 4 | 1.45 million (1.40 to 1.49) | 1.54 million (1.50 to 1.59) | 6% more |
| `full.toml`: 3 devices, filled until claims are refused | p99 at 120,000/s | 145 ms (136 to 182) | 4.7 ms (3.8 to 5.9) | 31 times lower |
| | Operations/s at depth 12, just afterwards | 0.52 million (0.52 to 0.55) | 1.21 million (1.13 to 1.76) | 2.3 times |
| `wide.toml`: 96 hosts, 2 devices, a tenth of claims contiguous | p99 at 150,000/s | 0.7 ms (0.4 to 2.3) | 1.2 ms (0.7 to 1.8) | within the noise |
| | Operations/s at depth 8 | 1.24 million (1.20 to 1.26) | 1.33 million (1.25 to 1.38) | 7% more; 8% **fewer** on a quiet machine |

- The p99s are of grants. At the brim part of that gain comes from [refusing the last 0.3%](../../docs/formats/placement.md#refusals), which `baseline` went on searching for.
- [On a quiet machine](baseline-quiet.txt) the gains in throughput, in the table's order, are 26%, 30%, 4.8 times, none and 2.6 times, and
  the p99s of `hot.toml` and `wide.toml` are under 0.4 ms for both.
- Short contiguous claims take [more round trips](../placement.md#short-runs-cost-more-round-trips-than-at-the-baseline) than at `baseline`. On `shelf.toml`
  their own p99 is 0.59 ms against 0.23.

## Repeating this

`scripts/measure.py` shortens steady phases to between 1 and 5 s, and a search's trials to 1.5 s. The storm runs whole.
[The unmarked runs](family-26.txt) and [the comparison](baseline.txt) are of commit `e981190`, but for the Python rows, of `0d2cbda`.
[The other marked ones](quiet.txt) are of `0feabf7` and `e3deec5`.
The tag `baseline` is commit `12d02de`. The scripts below are those of `a4be0d3`.

```sh
scripts/setup bench && make && export PATH=$PATH:$PWD/.tools/bin PYTHONPATH=build/python
for round in 1 2 3; do python3 scripts/measure.py crowded brim single rack shm storm stream reclaim search curve large; done >runs.txt
python3 scripts/measure.py --medians <runs.txt
gnuplot -c scripts/latency.gnuplot runs.txt                     # Debian's gnuplot-nox
python3 scripts/measure.py single:tenure rack --options=--encrypt
python3 scripts/measure.py untuned --build ../baseline/build    # a checkout of the tag, built
python3 scripts/measure.py untuned --options="--server-cores 0"
python3 python/bench/worker_speed.py --transport tcp            # or cluster_speed.py, or cache_speed.py
```
