# Scaling out

**Problem.** Everything had been measured on loopback, where a round trip is tens of microseconds and a packet is nearly free. The first runs on
virtual machines, joined by tunnels that use their cores, had round trips of 2 ms that grew to 100 ms under load. They showed four faults that
no run on one machine had explained. None put a block in two hands. Later figures are on [another page](performance/machines-0.4.0.md).

## A packet for each call

One 8-core device served 175,000 of the rack's 200,000 operations/s, at a claim p99 of 5.4 s. Four devices carried the rate. The tunnels cost by
the packet, and each call was one.

A link now holds small requests back while two of its writes are unanswered, and sends them together on the next reply. A quick path seldom has
two in flight, and a slow one gets fewer packets the slower it is. No timer is involved.

| Writes in flight | Operations/s | Claim p50 | p99 |
|---|---|---|---|
| No limit (6 s, at the end of a ramp) | 175,009 | 323 ms | 5.4 s |
| 4 (10 s) | 199,587 | 13.3 ms | 123 ms |
| **2** (10 s) | 199,605 | 9.5 ms | 36 ms |
| 1 (10 s; the pool was still filling at the start) | 199,608 | 9.7 ms | 55 ms |

These are single runs, and a 30 s run with 2 gave 58 ms, so only the first row differs beyond doubt. With four devices the limit gained nothing.

## A backlog that fed itself

After a device lost power for 5 s, the busiest host fell from 35,000 operations/s to about 100. It was still there 45 s after every device was
back, and 2.9 million calls went unanswered. The promises held, so the run passed.

I first suspected the benchmark's handling of lost claims, and then a rush on the empty device. A profile showed about two thirds of the host's core in
timers. Each waiting claim had its own, every 25 ms, to ask whether its device had gone silent. With tens of thousands waiting, the asking took the
time that was needed to serve them. There is now one timer for a worker, and the claims are walked only when the set of answering devices changes.

| 25 s, with a device away for 5 | Unanswered | Claim p99 | The busiest host at the end |
|---|---|---|---|
| A timer for each claim | 377,531 | 20 s | 9,000 operations/s |
| One timer, and the limit on writes | 58 | 2.5 s | 32,000 |

## Workers raced for the same segments

Flat out, 4 devices carried 2.9 × one and 8 carried 5.2 ×. The device machines were full, so I blamed the tunnels. Two figures did not fit: claim p99
was 50 times the median, and there were 1.1 requests a call.

Workers that survey a device within one round trip see the same picture, and choose the same few best segments. One wins each, and the rest
survey again, at several KiB a try. The longer the round trip, the more of them collide, and their retries lengthen it. A worker that loses a race
now chooses among four times as many of the best, up to 256, and narrows by a quarter with each win. A worker that never loses chooses as before.

| Median of three | Before: million/s | Claim p99 | After: million/s | Claim p99 |
|---|---|---|---|---|
| 1 device of 2 cores | 0.24 | 5.0 s | 0.59 | 487 ms |
| 4 | 0.69 | 1.4 s | 2.41 | 102 ms |
| 8 | 1.23 | 808 ms | 4.62 | 55 ms |
| 8 devices of 8 cores | 3.46 | 319 ms | 11.3 | 14 ms |

Requests a call fell to 1.01. I tried no other factors, and did not measure what passing over the best segments does to fragmentation.

## Every agent came to help

An overloaded run on one machine had taken 10.7 s to free the blocks of 200 rebooted hosts, and the overload was the obvious excuse. It was real.
On 84 machines it took up to 7.8 s. Then the managers fenced 84 healthy hosts, on devices whose links stayed choked.

Agents joined a sweep unless the count of blocks was falling fast enough to end within 2 s. But each that joined slowed it, and so persuaded the
next: 518 agents' passes freed something, each with a MiB of reads in flight on the link that carries the heartbeats. Three things changed.

- A manager tells the agents that it is coping, while the count has fallen within 2 s and no fence is 5 s old. They then do not even read the heads.
  Up to 256 hosts, a rebooted host still looks for itself, and so clears its predecessor in 500 ms if a manager is stuck.
- Otherwise they draw lots, for about 8 at a time. The odds come from the heartbeats that changed between two looks. The count of live heads would not do:
  with no manager the dead stay live, and a lone survivor must still sweep.
- Hosts that fail together are fenced over several polls, and a pass sought only those of the first: once 25,000 of 700,000 blocks. It now starts over
  when the work has grown by a quarter.

| | Fence to free, by device | Agents' passes | Healthy hosts fenced |
|---|---|---|---|
| Before: 200 hosts, managers of 2 cores | 1.9 to 7.8 s | 518 | 84 |
| After: 208 hosts, managers of 8 cores | 0.9 to 3.2 s | 0 | 0 |

The managers' machines and the workers' choice of segments changed too, so the gain in time is not all due to these. The lots were not exercised at this size.
The aim of 2 s was still missed. On the slowest device one pass took 2.4 s, and the last few fences needed a second pass of 1.2 s.

## Managers that read the same half

One device with 80 hosts, a sixteenth of that cluster, freed 16 hosts' 700,000 blocks in 0.2 to 0.4 s. So the time goes with the managers' traffic, sixteen
devices' worth. Their logs showed waste: the faster read 7,500 of 8,192 segments, and the slower 2,000 to 5,000. They began at 0 and at the middle and went
the same way, so the faster had to cross what the slower had swept before it reached the rest.

| Tried | Result | Kept |
|---|---|---|
| 16 chunks in flight, in place of 4 | 0.19 and 0.21 s against 0.29 and 0.36, on the one device | No |
| 8 | 0.26 s. But in the unit test two sweepers read 3,472 segments of 2,000, since more is under way when the count reaches 0 | No |
| Each two set out towards each other | They meet wherever the work ends | Yes |

At full size the slowest fence then took 0.8 to 1.2 s by device, over two reboots. Those were other machines, with half the claim p50, and the old code was not run on
them. So I cannot say how much of the gain is the change's.

## The tail on 64 machines is not placement's

Claim p99 there was 17 ms, 4.7 times `echo`'s. I guessed that a restock, begun with 4 ms of claims left, came too late. A delay of 3 ms added to each reply on one machine
seemed to agree: 20 ms of margin took p99 from 9.4 to 6.1 ms. On 16 real hosts with round trips of 1.3 ms it did nothing.

| Margin | Claim p99, 15 hosts | The busiest host: claim; release |
|---|---|---|
| 4 ms | 2.8, 2.9 ms | 6.7, 5.1 ms; 5.6, 5.0 ms |
| 20 ms | 2.9, 2.8 ms | 5.8, 5.1 ms; 5.8, 5.2 ms |
| 40 ms | 2.9 ms | 7.7 ms; 7.2 ms |

Releases, which need no placement, have the same tail. It is the busiest host's one core, spent on packets. With 4 writes in flight in place of 2, that host's p99 was
923 ms; with 1, no better than with 2. The margin stays at 4 ms, which a path slower than about 2 ms would want raised.

## Clocks

The history check first reported 1,040 double holds, while the audit and every stamp were clean. I had assumed that the clocks agreed within 50 ms. An exchange of
timestamps showed 167 ms, and 95 ms between the two hosts of the first example. With the measured bound the same history passed. A wide bound hides short overlaps,
so the run was repeated with the clocks set to within 8 ms, and passed.
