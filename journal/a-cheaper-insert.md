# A cheaper insert

**Problem.** [The first redesigns](performance/after-the-first-redesigns.md) left four things worse than in 0.5.1, or unexplained: devices with spare cores used 40% more CPU, a blocking write of 2 MiB was slower,
a light host's p99 beside a flood was a quarter worse, and one step of the climb over shared memory always missed.

**Answer.** Each had one cause. An insert now costs 11% less CPU than in 0.5.1, where the target is a third less. The targets for plain claims and for a take's p99 are still missed too.

**Method.** Unless it says Intel, a figure is from a guest with 32 AMD EPYC cores that ran nothing else, over loopback. Variants took turns, three times, and cells give the runs in order. Times are in µs.
There were two batches, on two guests, and the second guest was slower. The Intel guest has ten cores for a run, and compiled on its others.
The main job is `tests/speed/capacity.py --seconds 2 --age 3 take:d4:encrypt/10@100`.

## A second claims thread

Threads that share a load always poll. Small writes brought each device to about 60% of a core, which was just where a second thread woke. So two cores did what one could.

| The main job, with [these switches](a-cheaper-insert/switches.patch) | Devices' CPU | Workers' CPU | Until written, p99 |
|---|---|---|---|
| A second thread at 60% | 62, 72, 72 | 111, 119, 123 | 533, 626, 605 |
| **At 85%, and the rest 60% apart as before** | 41, 45, 48 | 116, 126, 127 | 567, 627, 649 |
| And a lone thread always polls above 35% | 51, 47, 50 | 118, 113, 116 | 598, 568, 580 |
| That, and packets earn no polling (with the yield below) | 48, 52, 50 | 113, 119, 112 | 564, 642, 566 |
| That, and workers poll and nap for background replies too | 48, 44, 45 | 117, 109, 109 | 578, 503, 516 |
| That, and workers never poll or nap | 68, 60, 60 | 113, 115, 110 | 607, 602, 576 |

"That" is the third row. 80% for every thread [once cost](saturation.md#the-tail-at-the-usual-load) one large device a quarter of its tail, so only the first threshold moved.
With the third row's switches, `rack.toml` had a claim p99 of 433, 461 and 381 against 429, 486 and 395, on 0.5 to 1.2 fewer device cores.

- **Always polling** only moves CPU from workers to devices. At 80,000 a second on four cores, devices used 47 in place of 35, and workers 120 in place of 129. It is one more rule, so it lost.
- **Polling for background replies** gained about 4%, and a tenth of the tail. But it only spares a device the waking of workers on its own machine. A rack would gain nothing, and every idle worker and daemon of a small pool would pay.
- **Sleeping in place of polling** saved workers nothing here, and cost devices 10 to 17. On Intel, where a wake-up is cheap, it saved workers 13 of 88 in two disturbed runs.

## The blocking write

The library's thread watches the loop from outside, so that a caller need not wake it. But it could not while any link had a thread of its own, and large writes make those. So it sat inside the loop, and each call was handed to it.
A link's thread now rings the loop's descriptor while the loop is watched.

| Python, 2 MiB at 200 a second: the median, twice in each run | 0.5.1 | Before | After |
|---|---|---|---|
| Intel, calm | 437, 442; 451, 434; 547, 567 | 487, 481; 477, 472; 584, 539 | |
| Intel, busy | 609, 696; 572, 641; 509, 475 | 581, 584; 532, 539; 534, 541 | 541, 468; 521, 500; 482, 458 |
| Its context switches there | 8.0 to 9.3 | 9.4 to 10.6 | 7.2 to 7.6 |
| AMD | 917, 760; 897, 801; 961, 1,262 | | 1,126, 898; 882, 827; 892, 732 |

## The light host

It was the nap. A reply that came just after the poll's 100 µs was seen only after 150. Now a worker polls twice as long once eight polls in a row have paid.

| A bystander's p99 beside twenty hosts | |
|---|---|
| Intel: 0.5.1 | 411, 182, 191 |
| Before | 1,243, 219, 216 |
| With no bound on passes in the line | 236, 209, 217 |
| With no naps | 446, 189, 187 |
| AMD, twice in each run: 0.5.1 | 245, 252; 247, 261; 247, 258 |
| **After** | 206, 217; 199, 213; 203, 209 |

A first version asked for only one poll that had paid. Near saturation that made the p99 of plain claims a tenth worse, since the workers' cores were full too.

## Fresh memory on a device's only core

Every 10 ms the memory's thread faults in what stores have used. While a pool fills that takes milliseconds, on the lane's core. It now yields after each 256 KiB, and has helpers for half of the device's share of the cores, not a quarter of the machine's.
[An earlier trial](device-capacity.md#what-failed) of the yield showed nothing, on a machine too noisy to show it.

| p99 over shared memory, one core | 81,000 a second | 113,000 | 158,000 |
|---|---|---|---|
| No yield | 375, 501, 314 | 1,122, 110,000, 2,003 | 653, 1,129, 607 |
| **The yield alone** | 377, 1,225, 289 | 434, 704, 701 | 470, 110,000, 452 |
| The finished code, on the slower guest | 514, 1,085, 332 | 678, 869, 1,378 | 948, 1,012, 651 |

So a step still misses now and then. The two stalls of 110 ms fell in the same round, and were not traced.
One worker wrote 2 GiB of fresh blocks at 3.3 GB/s on one device and 3.5 to 3.7 on four, against 0.5.1's 3.0 to 3.2.

## Beside 0.5.1

`3ab8c64b` and a few later commits, in the second batch. Rates are thousands a second: the highest step with a p99 under 1 ms, in steps of 10 or 15%.

| | 0.5.1 | Now | Target |
|---|---|---|---|
| CPU for an insert, over all processes | 212, 201, 190 | 172, 187, 178 | A third less: **missed** (11%). `echo` takes 118, 114, 113 |
| Of that, devices | 54, 48, 45 | 44, 49, 48 | |
| Take p99 | 465, 397, 355 | 308, 396, 320 | Twice `noop`'s 124, 114, 115: **missed** (2.8). `echo` has 204, 190, 195 |
| Until written, p99 | 2,431, 1,438, 34,000 | 666, 856, 681 | Twice `echo`'s 401, 360, 360: **met** by medians (1.9), and not in the second run |
| Encrypted takes, four cores | 34, 45, 39 | 106, 106, 92 | Three times: **missed** (2.7). Up to the first miss it is 3.1 |
| Plain claims, four cores | | 187, under 170, under 170 | Twice Valkey's 103, 113, 85: **missed** |
| One core, shared memory | 21 in [an earlier batch](performance/after-the-first-redesigns.md) | 158, 113, 158 | Five times: **met** at the highest step. Two runs missed a lower one |

On the quicker guest, and before these changes, plain claims held 178, 178 and 205, with a p99 of 1.0 to 1.1 ms at 205. The old code was not run on the slower guest, so a small loss to the longer poll is not ruled out.
Two [switches](a-cheaper-insert/naps.patch) were tried there. With naps a third as long it held 187, under 170, and 170. With 2 passes in the line in place of 16 it held 187 in all three runs,
but that is nearly plain order, and its price for a light host was not measured.

## The roofline, and what stands in the way

`perf record -e cpu-clock -g` on Intel, of 16 hosts at 25,000 encrypted inserts a second, in µs an insert. The guests have no hardware counters.

| | Worker | Device | The least, and why |
|---|---|---|---|
| Sending, with loopback's receive path and wake-up | 10 | 7.4 | The same: one packet each way |
| Receiving | 1.7 | 1.6 | The same |
| Sleeping and timers | 4 | 0.2 | The same: the program's own sleep |
| The cipher | 2.8 | 1.0 | Less, if its keys were in the cache |
| The generator; the table and data | 8 | 2.6 | The same |
| Other user code | 37 | 5.7 | A few µs, if it were in the cache |
| Polling, with the clock | 28 | 13 | One round trip; nothing, on a core that is full |
| In all | 94 | 32 | |

- **A third less is 134 µs, and `echo` takes 114.** That leaves 20 for the library, the table and the log, which take about 60.
- **The library's time is cold misses with no centre.** Its samples fall on 2,700 addresses in 315 functions, and outside the poll the hottest has 0.3 µs.
  **The guess that they are misses of the TLB was wrong.** With the program's code mapped on huge pages, a worker took 95 against 99 in the calmer of two runs, and 92 to 96 with its heap there too. That bounds what ordering the hot functions could save in the TLB.
  What is left is a shorter path: one queue entry for a small write, in place of a transfer, a sender, a request and their four alarms.
- **A take's p99 is mostly the wait for a core,** which `echo` has too: it is at 1.7 times `noop`'s. So it follows the workers' CPU.
- **Twice Valkey is 206,000, and `echo` [holds 216,000](device-capacity.md).** At that rate a device has 19 µs for a call, of which the kernel takes 10, and workers fill 22 to 25 of their 28 cores. Devices' loads were within 7% of their mean. Only fewer packets would move it.
- **Bare acknowledgements are not in the benchmark's count of packets.** At 30,000 takes a second from 512 workers a device received 0.3 for each request, and 0.13 with plain claims at 40,000.
  They probably follow each reply after which a link rests for 40 ms, so each chore that goes would save two packets.

Nothing here was run across a real network, or on a pool that had run for ten minutes.

## Left as it was

A transfer whose live claim is rejected repeats a small load until the device answers, as `TableSession::reachable` does. They now share the load, but not the loop.
The transfer's must stop with its call and keep the transfer alive, and a coroutine that did so would leak if its worker ended first.
