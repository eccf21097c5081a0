# Bulk work beside claims, and who polls

**Method.** [trial.py](bulk-beside-claims/trial.py) runs phases of 1.2 s with `tenure-bench`, and [variants.patch](bulk-beside-claims/variants.patch) has the switches of the first table, on the code before this change.
The machine was a 32-vCPU AMD EPYC guest that ran nothing else, but whose host was busy: its vCPUs waited 9 to 113 s in a round of about a minute. Variants ran in turn. Times are µs from the send, but the prompts' are from when a call was due.

## Whole-block writers

**Problem.** Beside 16 hosts that write whole blocks, the p99 of 100,000 calls a second over TCP was 14 times its usual 270. A claims thread that wakes on a core with a busy bulk thread waits for that thread's slice.

| Each alone, in three rounds | p99 | GB/s written |
|---|---|---|
| Before | 5,944; 3,910; 4,220 | 10.4; 9.8; 10.1 |
| Bulk threads do not poll | 5,183; 3,536; 3,031 | 9.3; 10.7; 11.1 |
| Claims threads ask for slices of 100 µs | 5,682; 3,739; 2,280 | 9.4; 11.2; 13.2 |
| Bulk threads yield after each turn | 4,892; 2,318; 2,331 | 9.8; 11.4; 12.9 |
| They keep off as many cores as there are claims threads awake | 6,516; 4,067; 1,369 | 7.2; 8.9; 8.9 |
| They keep off one more | 3,662; 3,825; 1,330 | 6.7; 6.9; 9.0 |
| Both short slices and yielding | 7,069; 2,211; 2,228 | 8.9; 12.6; 13.2 |
| One more core, and no polling | 3,000; 1,608; see below | 7.5; 9.3; 10.7 |
| **One more core, and yielding** | 4,343; 969; 1,574 | 6.3; 9.0; 8.7 |

The idle scheduling class was not tried again, since such a thread can lose its core while it holds a block, and so delay a fence. What was built first is the last row, with one bulk thread fewer. In nine more pairs of runs:

| Median (range) | p99 alone | p99 beside writers | p50 | GB/s |
|---|---|---|---|---|
| Before | 248 | 2,971 (2,349 to 3,607, and see below) | 118 | 11.8 (10.7 to 12.5) |
| After | 248 | 1,516 (646 to 2,456) | 82 | 7.3 (5.3 to 9.2) |
| `echo`, in three runs | 160 | 1,435 (918 to 1,772) | 61 | 10.7 (6.7 to 10.9) |

So the tail halves, and **the writers lose 38%**. That seemed a price worth paying, since claims are what callers wait for.

**It was taken out again**, and is kept as [pinning.patch](bulk-beside-claims/pinning.patch). The trial had no caches in it. Their small writes, read-backs and table scans go to the same bulk threads, and a release waits for its claim's accesses.
With four devices on one machine, all four pinned their bulk threads to the same last cores, and each yield gave the core away. `workloads/inserts/full-4.toml`, three runs each in turn, in ms:

| | Pinned, and yielding | Neither |
|---|---|---|
| Release p99 with room | 110; 1,032; 961 | 3.5; 20; 68 |
| Take p99 in the full pool | 17; 163; 29 | 1.9; 1.6; 9.3 |

Yielding alone was not tried on this workload.

**The aim of twice the usual p99 is missed: it is twelve times, and was six with the pinning.** A server that only replied, with the pinned threads, had the same tail.

### Where the tail comes from

[run_queues.py](bulk-beside-claims/run_queues.py) reads the kernel's count of how long each thread waited for a core, and changes one thing at a time from outside. The p99 alone was 234 to 293.
Waits are in threads that were waiting, on average. There were three rounds, in which the vCPUs waited 29 to 53 s of 42 × 32.

| Change | p99 beside writers | GB/s | The device's claims threads wait | The claiming workers wait |
|---|---|---|---|---|
| None | 2,450; 3,058; 2,891 | 13.3; 13.1; 11.9 | 0.1 to 0.2 | 21 to 23 |
| The writers are in the idle class | 1,186; 1,265; 1,140 | 10.7; 10.6; 11.9 | 0.1 to 0.2 | 7 to 8 |
| **The writers have 8 of the hosts' 22 cores to themselves** | 1,711; 1,212; 918 | 9.4; 10.1; 10.7 | 0.2 to 0.4 | 9.5 to 10.5 |
| That, and bulk threads in the batch class | 1,201; 1,313; 755 | 9.4; 10.2; 10.2 | 0.1 to 0.2 | 7 to 11 |
| That, and bulk threads at nice 19 | 1,668; 555; 795 | 9.3; 11.1; 9.9 | 0.0 to 0.1 | 6 to 13 |
| That, and bulk threads in the idle class | 815; 564; 438 | 10.6; 11.4; 10.6 | 0.0 | 6 to 8 |
| `echo`, with the writers apart | 453; 268; 320 | 13.6; 13.9; 14.2 | 0.0 | 3.5 to 4.3 |

So the first guess, that the wait is on the device, was mostly wrong. Over half of the tail is claiming workers that queue behind writing ones, which happens only because 64 hosts share one machine's cores here.
With the writers apart it is 5 times the usual p99, where `echo`'s is twice its own. The idle class would bring that to 2.4 times, but a bulk thread that gets no core while it holds a block delays a fence,
and in a trial on a busy machine it stopped all writes. Nice 19 has the same danger in a milder form, and its runs overlap those without it. Neither was taken.

A first version of the trial took the 32 busiest workers for the writers. Some were busy claimers, so demoting "the writers" raised the p99 to 16 to 82 ms.

In 2 of these 48 runs, one of them with no variant on, over 1% of claims were refused although the pool had room, which the benchmark counts as 10 s. The cause was not found.

## Long prompts

The guess was that a request of 4,096 CASes holds up its lane, and that pieces of 512 would help. They did not: small claims' p99 was 1,347 (659 to 2,443) with them, and 948 (647 to 2,460) without, in six pairs.
`echo` had 428 (297 to 757), so the ratio is 2.2, against an aim of 2. Nothing was changed.

## A plain claim

The crowd is 32 workers that make 50,000 calls a second, with two cores for the device. The limit here is `echo` in the same run, and CPU leaves out the 27 µs that the generator uses with no call at all.

| Median (range) | Tenure | `echo` | Ratio |
|---|---|---|---|
| TCP in the crowd, p50, six runs | 41 (37 to 54) | 29 (27 to 30) | 1.45 |
| Its CPU for a call | 61 | 47 | 1.3 |
| A ring in the crowd, p50, three runs | 9.8 (8.3 to 9.9) | 2.6 (2.4 to 2.9) | 3.8 |
| One worker on a ring, 1,500 a second: before | 63 (15 to 65) | | |
| After, in the same three runs | 9.7 (7.0 to 9.9) | | |
| After, in three more | 7.8 (7.3 to 8.8) | 2.7 (2.5 to 3.0) | 2.9 |

A lone worker found the device asleep, since its request earned 200 µs of polling. A claim over a ring now earns 2 ms, but only from a worker whose usual gap is under 1 ms.
That raises the device from 0.4 of a core to 0.94 for such a worker. It costs nothing in the crowd (26 µs a call), nor with reserves (11), where a flat 1.5 ms had more than doubled it.

The crowd's rows miss their aims of 1.3, 1.15 and 2.5 times a bare program. The device's CPU is within 1 µs of `echo`'s, so the gap is in the library, which runs cold after each sleep. Nothing here was tried against that.

## CPU quotas

A device with half a core polled its quota away at 2,400 claims a second, and was stopped in nearly every period. Backing off after each throttling would still cost a stall now and then, and a budget for polling
cannot see the other processes in its group. So nothing polls under a quota of less than two cores, and threads are counted from the quota. That device is now throttled in 0 to 1 of 40 periods, and a keeper in none.
