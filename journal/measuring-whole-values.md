# Measuring whole values

The headline figures wrote 64 bytes to each claim. Real workers write all of it, and read it often. [A trial of overload](measuring-whole-values/overload-trial.md) found that the benchmark could not judge that:

- It allocated and stamped 2 MiB for each waiting block. Page faults took 67% of the CPU, and goodput fell from 4.7 to 1.5 GB/s through no fault of the pool's.
- It timed failed writes as written.
- It scored a refusal as 10 s when the worker was at its share, with every claim still being written.

Another trial moved 31 GB/s over a modelled link of 22.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What a write sends | A window on one shared pattern of up to 256 MiB, placed by the claim's stamp | One constant buffer stays in the cache, and hides one claim's bytes in another. Stamping reused buffers costs a pass over each |
| How a read that brought nothing is caught | Each buffer begins 64 bytes further on, so old bytes are out of place | Clearing it costs a pass too |
| The bound | 8 GiB of read buffers, touched only as needed, and at least 1 GiB of writes for each worker | The trial's 64 blocks held 4.8 GB/s, but then the benchmark sheds the load, and a pool that collapses passes |
| A read with no buffer | It waits for half its time, and is then skipped | Skipping at once loses part of each burst of ten, even when idle. Waiting longer sends reads that must fail |
| A refusal at a share | `evict` was called, and found every claim in use | Believing the library's message would excuse shares that are too small |
| Which phase gets good bytes | That in which they were answered | By due time, a backlog of 0.5 s adds up to a sixth to a phase of 3 s |
| Whose link is modelled | Each host's, each way, on each device | Each connection's, as in the trial: stripes would multiply it |

Only the rows with figures were measured. In a profile over rings, checking every byte took 7% of the CPU, and the product's copies 34%.

## What went wrong first

**The limit was slower than the product.** Bare sockets slept in `recv`, while Tenure polls. These are encrypted writes/reads in GB/s, medians of five passes:

| Receiver, and bytes sealed at once | Sockets, 643 KiB | Tenure in that run | Sockets, 32 MiB | Tenure |
|---|---|---|---|---|
| Sleeps, 256 KiB | 0.92/1.12 | 1.18/1.28 | 1.19/0.98 | 1.41/1.40 |
| Sleeps, 64 KiB | 0.87/0.79 | 1.17/1.15 | 1.31/1.28 | 1.35/1.34 |
| Polls for 300 µs, 64 KiB | 0.86/0.87 | 0.91/0.91 | 1.15/1.10 | 1.44/1.17 |
| Polls, 128 KiB | 1.33/1.32 | 1.19/1.07 | 1.00/1.11 | 1.17/1.04 |
| **Polls, 256 KiB** | 1.33/1.28 | 1.12/1.18 | 1.30/1.48 | 1.32/1.35 |

The sockets use `net::Cipher`, so they follow the product's cipher. That opens records into a queue, which costs one more copy. If it learns to decrypt in place, `bench/bare/sockets.cc` must do so too.

**Checks before releases were hidden load.** After an uneven fill, the pool asks for blocks back, and each was first read whole. Release p99 reached 3 to 8 s. A kind with `reads` is now not read back by default.

**The link's queue seemed to slow small writes.** With it, `device_speed inserts 1` gave 4.3 to 4.6 million a second, against 4.7 to 5.3. Accesses of under 256 bytes now pass it, and five more pairs gave 5.0 (4.0 to 6.8) against 5.2 (4.5 to 5.3).
A CAS never meets the queue. It took 361 ns (348 to 409) against 345 (332 to 355), on a machine too busy to tell 5% apart.

## First figures, rough

[These runs](measuring-whole-values/first-runs.txt) had three cores of a machine at a load average of 35 to 100. They show that the tools work, and are no baseline.

| Load | GB/s |
|---|---|
| One worker's writes/reads of 32 MiB: rings; copies | 4.1/4.5; 8.2/9.9 |
| Encrypted; Valkey, plain | 0.9/0.9; 1.5/1.6 |
| 256 MiB with a round trip of 2 ms: encrypted; bare sockets, encrypted | 0.43/0.29; 0.73/0.61 |
| `overload` in 4 GiB, on 0.4.0 over rings: flat out; at capacity; at twice that | 3.2; 2.3; 1.4 |

## The same load on 0.4.0

`data_speed.py --beside ../old/build` needs only a built checkout. `tenure-bench` links the product's internals, so build this benchmark in that checkout. From the repository's root:

```sh
mkdir ../old && git archive c1818ccc | tar -x -C ../old
git archive e058ec53 bench ':!bench/testbed.cc' | tar -x -C ../old && make -C ../old
python3 scripts/measure.py --build ../old/build --fit bytes/overload:encrypted
```
