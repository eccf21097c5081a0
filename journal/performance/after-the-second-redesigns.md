# After the second redesigns

**Question.** Which targets for capacity and overload does `5b995f70` ("now") meet, beside 0.5.1, which is `b028f475`? [The first measurement](after-the-first-redesigns.md) only guessed the rate that overload multiplies.

**Answer.** No pool collapses at five times its best rate, where 0.5.1's 16 devices did. Takes meet the bounds on 4 devices, and on 64 with four cores. On 16 devices with one core they miss at five times.
Device cores hold two to eight times as much. The main job misses its targets for latency and CPU.

**Method.** Two batches, each on a guest with 32 AMD EPYC cores that ran nothing else, over loopback. The commits took turns, three times, under the newer scripts. Cells give the runs in order, and verdicts go by medians.
Every run finished, and none reported a broken promise. † marks a run in which the guest waited 20 s or more for its host's cores. Do not trust those.

| Seconds waited | 0.5.1 | Now |
|---|---|---|
| First batch: the best rates | | 2, 1, 4 |
| Capacity | 1, 1, 4 | 1, 2, 10 |
| The main job | 0, 1, 2 | 1, 2, 27† |
| Second batch: overload on 4 devices, and claims on 16 | 23†, 0, 0 | 113†, 1, 3 |
| The other overloads | 67†, 0, 1 | 52†, 2, 2 |
| The aged pool | | 7 |

## Overload

The load is that of `tests/speed/overload.py`: 64 uneven hosts of 4 workers, and claims of 1 to 512 blocks. Its climb was run first, with `CLIMB` set to eight steps that were 22 to 45% apart. Rates are thousands a second.

| Way, devices, cores | Steps | The highest with a p99 under 1 ms | Base rate |
|---|---|---|---|
| Takes, 4, one | 18 to 72 | 59, 59, 59 | 59 |
| Takes, 16, one | 6 to 34 | 21, 16, 13 | 16 |
| Takes, 64, four | 8 to 65 | 48, 48, 48 | 48 |
| `claim(evict=)`, 4, one | 3 to 25 | 4.0, 7.4, 7.4 | 7 |
| The same, 16, one | 1 to 11 | **None.** The least p99 was 3.0, 1.5 and 2.5 ms | 4, chosen |
| The same, 64, four | 2 to 27 | **None.** 1.6, 1.6 and 2.0 ms | 12, chosen |

64 devices got four cores, since [no rate holds 1 ms on one](../bugs/a-congested-pool-served-nothing.md). Claims on four devices missed 1 ms at 5.5 in every run.

```sh norun
tests/speed/overload.py take/4@59x2 take/4@59x5 evict/4@7x2 evict/4@7x5 evict/16@4x5 \
  take/16@16x2 take/16@16x5 take:faults/16@16x5
tests/speed/overload.py --cores 4 take/64@48x2 take/64@48x5 evict/64@12x5
```

A peak lasts 3 s. The bounds are 90% of the base rate served within 100 ms, 95% of the caches' blocks kept, half a share for the poorest host, and at most 1 s after the peak with a p99 over 100 ms.
With faults, a tenth of the hosts are killed, so the script asks that 85% be kept. 0.5.1 ran at the same rates, with the newer report built in as before. **The first run of each cell is †.**

| Way, devices, peak | In time, % | Kept, % | Poorest host, % | Seconds late | Served | The peak's worst p99, ms | Bounds |
|---|---|---|---|---|---|---|---|
| Takes, 4, twice | 117, 180, 161 | 97.0, 98.8, 98.5 | 93, 90, 91 | 1, 0, 0 | 97, 113, 108 | 2,867, 2,227, 2,425 | **Met** |
| 0.5.1 | **66**, 121, 122 | 95.5, 96.9, 96.9 | 97, 97, 97 | **3**, 1, 1 | 71, 93, 95 | 4,850, 2,810, 2,672 | Met |
| Takes, 4, five times | 118, 159, 177 | 95.8, 95.4, 95.5 | 93, 92, 94 | **2**, 1, 0 | 135, 164, 173 | 7,803, 5,351, 5,172 | **Met** |
| Takes, 16, twice | **76**, 196, 190 | 95.0, 95.7, 96.1 | 75, 83, 85 | 1, 0, 0 | 29, 32, 32 | 3,160, 133, 250 | **Met** |
| Takes, 16, five times | **81, 81**, 125 | **89.7, 90.3, 91.9** | 81, 81, 88 | 1, 1, 1 | 47, 47, 57 | 4,026, 4,085, 3,318 | **Missed** |
| 0.5.1 | **26, 52, 54** | **44.3, 80.1, 77.3** | **15, 35, 34** | **All 5** | 7, 15, 15 | 10,000 in all | Missed |
| The same now, with faults | 107, **51, 85** | 85.8, 86.3, 85.4 | 94, 72, 78 | 1, **4**, 1 | 49, 34, 42 | 3,659, 6,989, 4,372 | **Missed** |
| Takes, 64, twice | 199, 193, 195 | 99.7, 99.7, 99.3 | 88, 93, 87 | 0, 0, 0 | 96, 96, 96 | 132, 348, 221 | **Met** |
| Takes, 64, five times | 347, 335, 345 | 95.8, 96.0, 96.3 | 82, 82, 85 | 1, 1, 1 | 194, 194, 194 | 3,354, 3,287, 3,478 | **Met** |
| Claims, 4, twice | 201, 201, 201 | 98.5, 98.6, 98.7 | 65, 65, 65 | 0, 0, 0 | 14, 14, 14 | 28, 1.2, 1.9 | **Met** |
| Claims, 4, five times | 486, 490, 497 | 95.5, 97.1, 97.6 | 86, 86, 83 | 0, 0, 0 | 35, 35, 35 | 317, 140, 100 | **Met** |
| Claims, 16, five times | 404, 173, 217 | 96.9, **94.9**, 95.7 | 63, 59, 59 | 0, 0, 0 | 20, 21, 21 | 519, 1,565, 1,513 | **Met**, barely, of a chosen rate |
| Claims, 64, five times | 394, 348, 412 | **94.2, 93.5, 93.2** | 72, 90, 90 | 0, 0, 0 | 61, 61, 61 | 936, 1,062, 753 | **Missed**, of a chosen rate |

Claims were served at all of these peaks, so they stayed within what the cores can do. Meeting the bounds does not make a peak quick: its slowest takes wait for seconds.

## Capacity

```sh norun
tests/speed/capacity.py --seconds 1 --age 1 plain/4@125-245x1.1 evict/4@110-235x1.11 take/4@80-160x1.1 \
  take:encrypt/4@72-140x1.1 take:shm/1@80-215x1.15
# With 0.5.1's build:
tests/speed/capacity.py --seconds 1 --age 1 plain/4@55-100x1.12 evict/4@25-50x1.15 take/4@22-46x1.15 \
  take:encrypt/4@22-46x1.15 take:shm/1@14-32x1.18 plain:valkey/4@75-135x1.1
```

Figures are the highest step with a p99 under 1 ms, in thousands a second. Where a lower step missed, brackets give the last one before it. + marks the top of a climb.

| | 0.5.1 | Now | Target |
|---|---|---|---|
| Plain, four cores | 86, 77, 69 | 184, 167, 152 | Twice 0.5.1: **met** (2.2). Twice Valkey: **missed** (1.7) |
| `claim(evict=)` | 38, 44, 38 | 150, 135, 135 | Twice 0.5.1: **met** (3.6). Twice Valkey: **missed** (1.4) |
| Written takes | 25, 44+ (29), 38 | 143, 130, 130 | Three times: **met** (3.4) |
| The same, encrypted | 22, 38, 38 | 106, 106, 87 | Three times: **missed** (2.8) |
| One core, shared memory | 20, 20, 20 | 185, 161 (80), 80 | Five times: **met** at the highest step (8.0), and **missed** up to the first miss (4.0) |
| Valkey, plain | 99, 99, 99 (82) | | |

Over TCP no lower step misses any more, and the pool is 98% full at the first. Over shared memory single steps still do: 2.3 ms at 92 and 13 ms at 122 in the second run, and 25 ms at 92 in the third. They were not traced.

**An aged pool is no slower.** One run, with `--age 516`, made 72,000 encrypted takes a second for 8.6 minutes, and then held 117. The ten minutes that the target names did not fit into the batch.
At 72 its p99 until written was 539 µs, against new pools' 589, 639 and 749 on the other guest. It was 98.6% full, and took 1.11 packets an insert against 1.23.

## The main job

`tests/speed/eight_workers.py eight eight:echo eight:noop eight-faults`, with `--encrypt` added to its flags: 64 hosts of 8 workers, at 100,000 inserts a second. Times are in µs. **Now, the third run of each cell is †.**

| | Take p50 | Take p99 | Until written, p99 | CPU for an insert | Of that, devices | Workers |
|---|---|---|---|---|---|---|
| 0.5.1 | 75, 83, 91 | 332, 385, 421 | 1,266, 2,881, 2,124 | 190, 197, 209 | 47, 47, 49 | 139, 147, 157 |
| **Now** | 70, 71, 83 | 295, 302, 365 | 627, 650, 762 | 179, 182, 200 | 47, 48, 53 | 129, 131, 143 |
| `echo` | 53, 51, 57 | 174, 169, 199 | 313, 310, 363 | 110, 110, 118 | 28, 28, 28 | 81, 81, 90 |
| `noop` | 37, 39, 46 | 98, 101, 120 | | 23, 24, 28 | | 23, 24, 28 |

| `eight-faults`, now; 0.00% were refused | Take p99 | In its worst second | Until written, p99 |
|---|---|---|---|
| Steady | 292, 349, 623 | 297, 366, 721 | 616, 725, 1,175 |
| Hosts paused | 274, 307, 732 | 314, 378, 1,265 | 620, 698, 1,554 |
| A device restarts | 394, 420, 2,005 | 758, 786, 2,975 | 1,035, 1,135, 4,525 |
| Managers and agents restart | 341, 352, 1,425 | 365, 368, 2,403 | 730, 753, 2,836 |

| Target | Verdict |
|---|---|
| Take p99 within twice `noop`'s | **Missed:** 3.0 times |
| p99 until written within twice `echo`'s | **Missed,** narrowly: 2.1. [Earlier batches](../a-cheaper-insert.md#beside-051) had 1.5 to 1.9 |
| Both, through faults | **Missed:** 3.0 to 4.2 times a calm `noop`'s, and 2.2 to 3.6 times a calm `echo`'s |
| A third less CPU for an insert | **Missed:** 8% less |

## Not measured

Bursts: these workloads have none, and a phase's `burst` only groups claims and releases. Claims at twice the base rate on 16 and 64 devices, and 64 devices on one core. 0.5.1 in the other overloads, and through faults.
Python, whole blocks, light hosts beside a flood, idle devices' CPU, and a real network.
