# After the first redesigns

**Question.** Which targets for capacity and overload does `77adf419` ("now") meet, beside 0.5.1, which is `b028f475`?

**Answer.** Device cores hold two to seven times as much. An insert costs 7% more CPU, not a third less, and a take's p99 is still up to three times `noop`'s. The target for overload is not shown.

**Method.** Two batches, each on a guest with 32 AMD EPYC cores that ran nothing else, over loopback. The commits took turns, three times, under the newer scripts. Cells give the runs in order.
† marks a run in which the guest waited 30 s or more for its host's cores. Such a wait may have hit any part of the run.

| Seconds waited | 0.5.1 | Now |
|---|---|---|
| Capacity | 18, 79†, 11 | 239†, 67†, 9 |
| The main job and overload | 812†, 485†, 3 | 604†, 732†, 7 |

So **only the third pair of the second batch can be trusted.** No run that finished reported a broken promise.

## Capacity

```sh norun
tests/speed/capacity.py --seconds 1 plain/4@72-310x1.2 take/4@30-150x1.25 take:encrypt/4@20-150x1.3 \
  evict/4@28-140x1.25 take:shm/1@15-185x1.4 plain:valkey/4@50-150x1.2
```

Figures are the highest step with a p99 under 1 ms, in thousands a second, **even if a lower step missed.** Steps are 20 to 40% apart, and + marks the top of a climb. Valkey ran in 0.5.1's turns.

| | 0.5.1 | Now | Medians | Target |
|---|---|---|---|---|
| Plain, four cores | 86, under 72†, 72 | 179†, 124†, 149 | 72 to 149 | Twice 0.5.1: **met**, barely (2.1). Twice Valkey: **missed** (1.4) |
| `claim(evict=)` | 35, 35†, 35 | 135+†, 135+†, 135+ | 35 to 135+ | Twice 0.5.1: **met** (3.9). Twice Valkey: **not shown**, as the climb ended below 206 |
| Written takes | Under 30 in all | 118†, 94†, 118 | Under 30 to 118 | Three times: **met** (over 3.9, or 3.1 times [an earlier 38](../device-capacity.md)) |
| The same, encrypted | 34, 34†, 26 | 96†, 96†, 96 | 34 to 96 | Three times: **missed**, by less than a step (2.8) |
| One core, shared memory | 21, 21†, 21 | 80†, 157+†, 157+ | 21 to 157+ | Five times: **met** at the highest step (7.5), but 112 missed in every run. Up to the first miss it is 80 (3.8) |
| Valkey, plain | 86, 103†, 103 | | 103 | |

Takes now miss at some low steps in every run, and a pool fills more slowly:

| | 0.5.1 | Now |
|---|---|---|
| Held after the first step, 4.5 s in, % | 99.0, 99.1†, 99.1 | 88.8†, 89.8†, 88.8 |
| The same, encrypted | 99.2 in all | 84.4†, 84.4†, 84.7 |
| p99 until written at 38,000, ms | 3.4, 2.9†, 4.7 | 1.1†, 1.2†, 1.2 |
| At 48,000 | 9.8, 8.0†, 7.3 | **42†, 77†, 21** |
| Encrypted, at 34,000 | 0.94, 0.74†, 1.1 | 1.1 in all |
| Encrypted, at 44,000 | 2.0, 1.2†, 1.9 | **44†, 102†, 2.5** |
| Shared memory, at 112,000 | 2,057, 127†, 1,711 | 1.4†, 22†, 50 |

Over TCP the spike may be the moment when the pool becomes full. It was not traced. If so, the steps below it were not of a full pool.

Four devices on one core (`take:d4/1`, timed only now) missed 1 ms even at 10,000 a second: 2.3†, 137† and 5.1 ms. `take:d64/1` came last, and gave no result within any run's 200 s.

## The main job

`tests/speed/eight_workers.py eight eight:echo eight:noop eight-faults`, with `--encrypt` added to its flags: 64 hosts of 8 workers, at 100,000 inserts a second. Times are in µs.

| | 0.5.1 | Now |
|---|---|---|
| Take p99 | 277,491†, 12,764†, 320 | 327†, 11,108†, 325 |
| `noop`'s | 7,559†, 102†, 90 | 124†, 314†, 107 |
| p99 until written | 4,082,367†, 144,075†, 11,754 | 611†, 20,787†, 619 |
| `echo`'s | 31,067†, 10,035†, 329 | 409†, 6,769†, 352 |
| CPU for an insert, over all processes | 190†, 192†, 190 | 203†, 207†, 201 |
| Of that, devices | 58†, 60†, 53 | 76†, 66†, 74 |
| Workers | 127†, 128†, 133 | 123†, 137†, 123 |
| `eight-faults`, take p99: steady | 30,262†, 324†, 340 | 295†, 12,290†, 300 |
| Hosts paused | 93,485†, 306†, 323 | 16,992†, 7,331†, 320 |
| A device restarts | 19,137†, 390†, 434 | 15,729†, 11,685†, 451 |
| Managers and agents restart | 52,559†, 9,686†, 414 | 13,730†, 17,818†, 333 |
| `eight-faults`, p99 until written: steady | 149,739†, 970†, 739 | 561†, 27,398†, 571 |
| Hosts paused | 285,036†, 867†, 1,179 | 34,676†, 14,523†, 641 |
| A device restarts | 202,096†, 6,564†, 59,300 | 31,705†, 21,518†, 1,095 |
| Managers and agents restart | 237,714†, 76,776†, 12,761 | 25,128†, 30,179†, 640 |

| Target | Verdict |
|---|---|
| Take p99 within twice `noop`'s | **Missed:** 2.6 times by medians, and 3.0 in the quiet run |
| p99 until written within twice `echo`'s | **Met:** 1.5 by medians, and 1.8 in the quiet run. The worst run had 3.1† |
| Both, through faults | **Missed.** In the quiet run takes had 3.0 to 4.2 times a calm `noop`'s. Writes had 1.8 times a calm `echo`'s, but 3.1 while a device restarted |
| A third less CPU for an insert | **Missed:** 7% more. In the quiet pair devices use 40% more, polling included, and workers 8% less |

## Overload

`tests/speed/overload.py take/4@20x2 take/4@20x5 take/64@10x5 take/64@10x2`, with all devices on one core.
0.5.1's reports do not count inserts in time, which the script then shows as 0%. So its `tenure-bench` was built with the newer `bench/histogram.*` and `bench/report.cc`, less the line for `hosts`.

**The base rate of 20,000 was assumed, not found.** It is too low for this load: at twice that, quiet runs now keep a take p99 of 0.26 ms. So these peaks are milder than the target's, and the shares in time are flattered.

| Four devices | 0.5.1 | Now |
|---|---|---|
| 40,000 a second: in time, % of 20,000 | 196†, 196†, 200 | 184†, 200†, 200 |
| Least that caches kept, % | 99.0†, 98.9†, 99.4 | **94.4**†, 99.4†, 99.2 |
| Least host, % of an even share | 95†, 99†, 99 | 95†, 97†, 98 |
| Take p99 in the peak's worst second, ms | 223†, 275†, 51 | 594†, 0.29†, 0.26 |
| Seconds after the peak with p99 over 100 ms | 0 in all | 0 in all |
| 100,000 a second: in time | 324†, 179†, 382 | 164†, 436†, 440 |
| Least that caches kept | **94.7**†, **93.8**†, 97.5 | **90.8**†, 97.4†, 97.6 |
| Least host | 97†, 97†, 96 | 97†, 96†, 96 |
| Take p99 in the worst second, ms | 2,405†, 2,963†, 2,253 | 3,325†, 1,830†, 2,012 |
| Seconds late after the peak | 0†, 1†, 0 | 1†, 0†, 0 |

At these rates the medians now meet all four bounds: 90% in time, 95% kept, half a share, and 1 s. One disturbed run kept too little. 0.5.1's quiet run meets them too.

**With 64 devices there is no result for either commit.** `take/64@10x5` has 13 s of load, but had about 100 s in each run and gave no report. Once†, now, it ended after 99 s with
`cannot read the table of device 0: the device does not answer`. The other five runs were cut off, so their promises were not checked. Whether it is slow to start, collapses or is slow to check is not known. `take/64@10x2` never finished either.

## Not measured

One worker's whole blocks and small calls; bursts; overload with faults or without reserves; a pool that has run for ten minutes; Python; light hosts beside a flood; and idle devices' CPU.
