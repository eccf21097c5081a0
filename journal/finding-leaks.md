# Finding leaks in a pool that does not hold still

A leak is a block that the table gives to a worker that does not know of it. At any instant a loaded pool is full of blocks
that look like that: a claim is in the table before its worker records it, and a release leaves the worker's ledger before
it reaches the table. The workers and the table cannot be read at one instant either.

## Options

| Option | Why not, or why |
|---|---|
| Stop claims, then compare | Exact, but a stop is what an operator cannot afford at the moment of wanting a check. Not built |
| Each agent compares the device's count for a slot with its worker's count | 512 bytes a device, but it names no block. A worker that always has calls in progress always differs, so the alert would need a tolerance, and a small leak would hide in it. Not built |
| Each agent reads the table | 32 MiB a host at 8 TiB, and 512 MiB for each of 1,024 hosts at the limit. Not built |
| Suspects and generations, run by the command and by the managers | Chosen. One piece of logic gives both the command and the metric |

Every change raises a word's generation. So a word that is the same before and after a worker's answer was the same during
it. If that worker had no call in progress and did not list the block, the block has leaked, and no clock is involved. Only a
worker that is busy at every answer needs a time limit. It gets 10 s, so a release that is stuck for longer is called a leak.

That proof needs a generation that cannot come round within one question, which 32 bits cannot. The narrow build's 3 bits do, and CI once
saw a false leak there. `test_under_load_it_finds_the_leaks_and_nothing_else`, of ten checks a run, was then repeated:

| Build | Rounds that a word must stand | Runs with a false leak |
|---|---|---|
| Release | 1 | 0 of 120 |
| Narrow | 1 | 15 of 120 |
| Narrow | 2 | 0 of 360 |
| Narrow | 3 | 0 of 360 |

Three [did not do on overloaded cores](bugs/false-leak-in-the-narrow-build.md), so every build waits for five. That costs 1.5 s, and only when something has leaked.

How the question reaches a host is in [a device's service](device-service.md).

## Measured

On 32 cores with a load average of 150 to 200 from other work, so the wall times are high.

`tenure check` ran 11 times through `workloads/storm.toml` (64 hosts, 8 TiB, 40 reboots), comparing 2 to 3.7 million blocks
a run in 0.8 to 5.0 s. It raised no false alarm, and named the dead hosts as not asked.

The cost that we had not expected was the worker's. It lists its blocks under the library's lock, so its claims wait, and the
agent passes the list on from the thread that beats. For one worker with 60,000 claims (270,000 blocks), in CPU time:

| The list | Worker | Agent's main thread | Bytes |
|---|---|---|---|
| Sorted, as a JSON array of pairs | 37 ms | 13 ms | 364,000 |
| Unsorted, as one string | 15 ms | 6 ms | 443,000 |

That is why managers check every 5 minutes, and not every 2 as at first. A leak is for good, so finding it sooner gains little.
Listing in slices would remove the wait, but the ledger reorders itself as claims are released, so a slice could miss a held
block and the proof above would be lost.

## Lists that were too long

A scattered block took about 11 bytes as decimal text, so a host with over 12 million passed the 128 MiB of an answer, and the check ended incomplete.

| Option | Why not, or why |
|---|---|
| A worker compares its slot's count with its own, and lists only if they differ | They differ whenever a call is in progress, so a loaded host would still send its lists, and still fail. Equal counts also miss a leak that is paired with a block which the worker wrongly believes it has. Not built |
| A hash of the blocks, which the checker compares with the table's | Exact when all is quiet, but any claim between the answer and the scan changes it. Not built |
| Ask for one range of blocks at a time | The question would need an argument, which neither devices nor agents pass on, and each range would cost the worker a walk of its ledger. Not built |
| The same lists, sorted through a bitmap and written as gaps | Chosen. The search is unchanged, so it finds what it found. The pool is at most 2^26 blocks and a host has at most 32 workers, so gaps are short when blocks are many |

One worker claimed 65,536 blocks at a time and released every second one. `tenure check` then ran three times, on 32 cores with a load average of about 60.

| Scattered blocks | 0.2.0 | Gaps |
|---|---|---|
| 15.7 million, in 64 TiB | Incomplete each time: the worker missed its 2 s, even before the size could matter | Complete in 3.1 to 4.1 s |
| 32.8 million, in 128 TiB | Not run | Complete in 6.0 to 6.5 s |

A unit test shows that the lists fit if the whole of the largest pool is dealt out at random among one host's 32 workers. If it is dealt out
strictly in turn, every block takes two bytes, and the lists pass the limit once the pool is full to its last few blocks.
