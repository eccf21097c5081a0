# Where the main job's time goes

**The question.** At full size, with each host on a machine of its own, what do a take and its write wait for, how far is that from the limit, and what happens at three times the load?
One machine cannot say: its 512 workers share 22 cores, it has no round trip, and a device pays for its peers' wake-ups.

## Method

`workloads/inserts/main-job.toml`, run by `scripts/machines.py` with `--replace --reserve auto`, encrypted, and shown by `scripts/where.py`. 64 hosts of 8 workers keep 8 TiB full on four devices, at 100,000 written inserts a second.
The 70 virtual machines (AMD EPYC) are the fewest that give each host and daemon its own: 8 cores for each device and each of the 8 busiest hosts, and 2 for the others. Tunnels join them, use their cores, and have an idle round trip of 3 ms.
Machines differ in speed by up to a factor of 2. In "failing", four hosts are paused and four are cut off, for 8 s. The figures are of the other 56.

**The limits are measured,** on the same machines with the same generator. A take needs no packet, so its limit is `noop`. A write needs one round trip, so its limit is `echo`, which only answers.
The load has a set rate, so no phase finishes early: hosts are ranked by their own p99 instead. Machines' time is from `/proc/stat`, and includes the tunnels. Polling counts as work.

## Before this release's redesigns

The code is `e60bdec0`, whose claims work as 0.5.1's do. Each row is one run, and times are in ms.

| Phase | Inserts/s | Take p50 / p99 | The limit | Hosts' p99: half / 90% / last | Written p50 / p99 | The limit | Hosts' p99: half / 90% / last | Devices: user / kernel / disk / idle / stolen, % | The quickest 90% of hosts | Why the last was last |
|---|---|---|---|---|---|---|---|---|---|---|
| Filling | 96,000 | 0.08 / 22 | 0.06 / 0.7 | 1.3 / 10 / 42 | 8.7 / 45 | 4.0 / 22 | 30 / 38 / 62 | 10 / 34 / 0 / 50 / 6 | 5 / 13 / 0 / 79 / 3 | More work: it makes 18% of the calls. It was 75% idle |
| Steady | 97,000 | 0.08 / 14 | 0.06 / 0.8 | 0.6 / 3.9 / 283 | 8.9 / 40 | 4.1 / 18 | 27 / 33 / 348 | 9 / 31 / 0 / 54 / 6 | 6 / 13 / 0 / 79 / 3 | A slower machine: 50% stolen. The next were the two busiest, at 29 and 23 |
| Failing | 97,000 | 0.08 / 6.4 | 0.07 / 0.9 | 0.7 / 3.1 / 24 | 7.8 / 26 | 4.6 / 18 | 19 / 26 / 71 | 9 / 32 / 0 / 54 / 4 | 6 / 14 / 0 / 77 / 4 | The same machine: 30% stolen |
| Three times the load | 264,000 | 0.11 / **3,473** | 0.06 / 1.6 | 1.2 / 40 / **3,617** | 25 / 3,483 | 9.2 / 25 | 47 / 68 / 3,623 | 16 / 41 / 0 / 40 / 3 | 10 / 20 / 0 / 65 / 5 | Waiting: the busiest host got 28,000 of its 53,000 a second, and was 67% idle |
| After | 105,000 | 0.08 / 11 | 0.07 / 2.2 | 0.5 / 3.7 / 2,222 | 8.7 / 28 | 4.0 / 16 | 19 / 27 / 2,229 | 10 / 32 / 0 / 53 / 5 | 6 / 13 / 0 / 78 / 3 | Its backlog, for 3 s |

The eight fenced hosts' blocks were free 75 / 76 / 80 ms after their fences (half, 90%, last). Every promise held. The rates leave out the eight, which make 3.5% of the calls.

**Machines mostly wait, and what they wait for is the network.** No time goes to disks. So coordination is what to change:

- **Takes are 18 times their limit, because of two hosts.** The median host is within 2.5 times. 2% of takes found the reserve empty and waited for a round trip.
  The cap on reserves is 2% of the pool, cut evenly among 512 workers: 164 blocks, or 36 takes for each round trip. At 10 ms that allows a host 29,000 a second, which is where the busiest stuck. All reserves together held only 1.2%. This is arithmetic that fits; no counter showed it.
- **Writes are 2.2 times their limit.** Tenure sends 0.97 packets a call where `echo` sends 0.75, and its devices use 5.2 cores against 2.0.
- **Workers race for the last blocks long after the pool has filled.** 15% of CASes missed as it filled, 10% in the next 10 s, and 4% in the 20 s after.

One machine hides the first: with a round trip of 0.1 ms, 36 takes are plenty.

## After the first redesigns

**The question.** Inserts now only renew, small writes travel with the claims, and refills with the writes. On loopback much of the gain came from wake-ups that a real network does not have. What is left of it across a real delay?

The cluster has the same shape, on other machines. `e60bdec0` and `6a2634b7` took turns, three runs each, and every promise held in all.
**These machines were disturbed:** 7 to 30% of the devices' time was stolen, against 3 to 6% before, and it changed from run to run. The first run of the new code had the least. So the tails settle little. Times are in ms.

| Phase | Code | Take p99 | Hosts' p99: half / 90% / last, in the median run | Written p50 | Written p99 | Devices' cores | Devices: user / kernel / disk / idle / stolen, %, in the median run | The quickest 90% of hosts |
|---|---|---|---|---|---|---|---|---|
| Filling | Before | 66, 90, 64 | 5.7 / 65 / 111 | 12, 11, 8.5 | 108, 137, 109 | 5.4, 4.7, 4.3 | 7 / 27 / 0 / 36 / 30 | 5 / 12 / 0 / 73 / 9 |
| | After | 24, **690, 298** | 366 / 721 / 1,136 | 3.9, 7.9, 6.1 | 45, 730, 334 | 4.1, 4.3, 4.1 | 8 / 24 / 0 / 45 / 23 | 5 / 11 / 0 / 75 / 8 |
| Steady | Before | 36, 45, 30 | 1.7 / 20 / 58 | 9.0, 8.3, 8.4 | 80, 98, 65 | 4.2, 4.2, 4.2 | 7 / 25 / 0 / 41 / 27 | 5 / 12 / 0 / 75 / 8 |
| | After | 4.5, 37, **355** | 1.4 / 9.1 / 94 | 3.6, 7.6, 4.7 | 29, 71, 396 | 3.7, 3.9, 3.7 | 7 / 23 / 0 / 44 / 25 | 5 / 12 / 0 / 74 / 9 |
| | The limit | 2.1 | 1.1 / 4.5 / 18 | 6.0 | 66 | 1.8 | 4 / 19 / 0 / 48 / 29 | 3 / 8 / 0 / 84 / 5 |
| Failing | Before | 8.5, 10, 79 | 1.2 / 12 / 28 | 6.2, 5.8, 13 | 38, 48, 125 | 4.3, 4.3, 4.4 | 8 / 28 / 0 / 48 / 17 | 5 / 13 / 0 / 74 / 9 |
| | After | 4.9, 24, **187** | 2.0 / 17 / 44 | 3.5, 5.5, 6.1 | 22, 61, 215 | 3.6, 3.8, 3.4 | 8 / 24 / 0 / 48 / 20 | 5 / 11 / 0 / 76 / 7 |
| | The limit | 1.9 | 1.0 / 3.4 / 15 | 5.9 | 46 | 1.9 | 4 / 20 / 0 / 50 / 26 | 3 / 8 / 0 / 85 / 4 |
| Three times the load | Before | 1,152, 1,477, 5,735 | 6.9 / 51 / 1,662 | 16, 17, 34 | 1,160, 1,486, 5,035 | 8.0, 8.0, 8.3 | 14 / 35 / 0 / 37 / 14 | 9 / 17 / 0 / 66 / 8 |
| | After | 1,790, 1,082, 1,048 | 13 / 113 / 2,545 | 8.6, 12, 10 | 1,803, 1,088, 1,062 | 6.7, 6.7, 6.6 | 14 / 28 / 0 / 39 / 19 | 9 / 14 / 0 / 67 / 10 |
| | The limit | 2.4 | 0.8 / 4.3 / 30 | 8.8 | 46 | 2.7 | 6 / 24 / 0 / 49 / 21 | 4 / 12 / 0 / 77 / 7 |

The limit is one run of `noop` for takes, and one of `echo` for the rest. Fenced hosts' blocks were all free within 70, 76 and 149 ms before, and 53, 158 and 259 after.
The last host was the busiest at three times the load, in every run. Otherwise it was one of the three busiest, or a machine with 30 to 62% stolen.

- **The typical write is now at its limit,** and devices use a tenth to a sixth less CPU. Workers use as much as before. That is far less than the gain on loopback.
- **At three times the load the busiest host got 48,000 to 50,000 of its 53,000 a second,** where it had got 22,000 to 44,000. Its backlog was gone within a second of the peak's end, where it had taken 1 to 5 s.
- **As the pool fills, takes are now several times slower on disturbed machines,** in two runs of three, and for most hosts. In one the busiest host stayed slow for 30 s more. This is a regression, and it is not traced. On one machine too, a pool now fills more slowly.

## After reserves by pace

**The question.** The cap on reserves now goes to those who draw on it, and a refill stops racing for a pool's last blocks. Both were tuned on a simulated clock. Do the busiest hosts' takes, and everybody's as the pool fills, stop waiting on real machines?

The cluster has the same shape. `ce8cca9a` and `3d265dde` took turns, two runs each, and `noop` ran once. Every promise held. The machines were disturbed again, so the limit itself is 3 to 5 ms. Times are in ms.

| Phase | Code | Take p99 | Hosts' p99: half / 90% / last, in the worse run | Written p50 | Written p99 | Devices: user / kernel / disk / idle / stolen, %, in that run | The quickest 90% of hosts |
|---|---|---|---|---|---|---|---|
| Filling | Before | 138, 847 | 940 / 1,214 / 1,579 | 5.9, 23 | 183, 869 | 7 / 22 / 0 / 40 / 31 | 5 / 9 / 0 / 80 / 6 |
| | After | 9.1, 3.6 | 1.7 / 20 / 53 | 6.7, 3.7 | 70, 25 | 8 / 26 / 0 / 51 / 15 | 6 / 12 / 0 / 73 / 10 |
| | The limit | 3.1 | 1.0 / 8.7 / 34 | | | | |
| Steady | Before | 46, 29 | 2.4 / 18 / 84 | 5.8, 8.5 | 86, 72 | 8 / 25 / 0 / 52 / 14 | 6 / 13 / 0 / 68 / 13 |
| | After | 3.9, 3.4 | 1.0 / 10 / 19 | 4.7, 3.6 | 44, 24 | 8 / 26 / 0 / 53 / 13 | 6 / 12 / 0 / 76 / 7 |
| | The limit | 4.9 | 2.7 / 9.7 / 32 | | | | |
| Failing | Before | 29, 16 | 3.4 / 21 / 96 | 5.2, 5.4 | 65, 48 | 8 / 26 / 0 / 53 / 13 | 6 / 13 / 0 / 67 / 14 |
| | After | 3.0, 5.4 | 2.7 / 9.5 / 19 | 3.4, 3.8 | 23, 33 | 8 / 27 / 0 / 59 / 6 | 6 / 13 / 0 / 69 / 12 |
| | The limit | 4.7 | 3.0 / 8.3 / 61 | | | | |
| Three times the load | Before | 1,105, 26 | 5.6 / 36 / 1,367 | 13, 11 | 1,117, 45 | 15 / 31 / 0 / 41 / 13 | 10 / 18 / 0 / 50 / 21 |
| | After | 12, 6.8 | 2.1 / 18 / 94 | 12, 9.5 | 63, 53 | 15 / 32 / 0 / 41 / 11 | 10 / 17 / 0 / 59 / 13 |
| | The limit | 3.3 | 0.7 / 7.4 / 26 | | | | |

- **Takes are at their limit in a full pool, also while hosts fail,** and within 2 to 4 times of it at three times the load. The last host was always a machine with 37 to 60% stolen, and never the busiest.
- The devices had less stolen in the new code's runs (4 to 15% against 6 to 31%), which explains a part of the gain in writes. The two changes were not timed apart here.
- Fenced hosts' blocks were all free within 30 and 41 ms, against 91 and 46.
- The pool fills to 95 to 96% in that phase, where it had reached 97%, and holds 98.1% twenty seconds later, against 98.3%.

## What stands in the way

| Obstacle | The measurement | Next |
|---|---|---|
| The machines | `noop` has a p99 of 3 to 5 ms, and its last host has a quarter of its time stolen | Quieter machines. These cannot show a smaller tail |
| A load's first second | Take p99 is 20 to 39 ms while reserves learn their pace, against 2 | Not tried |
| Packets | 0.8 to 1.0 a call against `echo`'s 0.7, and devices spend three times as long in the kernel as in user code | Records and figures that are sent only on change |
