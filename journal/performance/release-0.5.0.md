# The figures of 0.5.0, against its aims

These are early figures, which [the last ones](figures-0.5.0.md) replace. The runs are in [eight-workers.txt](eight-workers.txt), [whole-values.txt](whole-values.txt) and [whole-pool.txt](whole-pool.txt).
Each machine was a guest of 32 AMD EPYC cores that ran nothing else.

## A regression that was the host

Take p99 on `eight` [had gone](../chores.md) from about 300 µs at 7061a739 to 1,502 at ea80008b. Three more runs of the new code alone settled nothing: they gave 492 to 1,110, on a host that was disturbed again.
`echo` is a poor control, since it rose only to 252. So both commits ran in turn on one machine, nine times each, with the stolen time read around every run.

| | Take p99, µs | In the runs with under 0.5 s stolen | Cores |
|---|---|---|---|
| 7061a739 | 371 (313 to 1,529) | 313 to 338 | 18.8 (17.3 to 21.2) |
| 2282ecbe | 348 (304 to 401) | 304 to 341 | 18.4 (17.1 to 19.4) |

There is no regression. The old commit itself gave 1,529 µs when 14.6 s were stolen.

| Aim | Result | |
|---|---|---|
| Take p99 within twice `noop`'s | 3.1 times; 9 with the long tail, disturbed | Missed |
| Until written, within twice `echo`'s | 2.2; 10 | Missed |
| CPU within 1.25 times `echo`'s | 1.6; 1.9 | Missed |
| The worst second of faults within 3 times the steady p99 | 2.6, 3.6 and 2.1, with 0.6, 9.0 and 6.8 s stolen. On the disturbed machine 5.2, 1.9 and 1.5 | Met in four runs of six |
| Under 0.1% refused meanwhile | 0.00% | Met |

## One worker

This section and the next are of 2246e0f7. [Later work](../near-the-limit.md) has the figures that replaced them.

These are ratios of the medians of three runs, each of two counted passes. All ways, and 0.4.0, took turns in each pass.

| Writes/reads | 643 KiB | 4 MiB | 32 MiB | 256 MiB |
|---|---|---|---|---|
| Encrypted, over 0.4.0 | 1.23/1.34 | 2.32/3.44 | 3.15/4.47 | 2.98/3.27 |
| Its CPU a byte | 0.52/0.49 | 0.68/0.56 | 0.55/0.50 | 0.52/0.56 |
| Encrypted, over Valkey | 0.52/0.41 | 0.81/0.89 | 1.35/1.71 | 1.74/1.37 |
| Encrypted, over four bare sockets | 0.81/0.86 | 0.83/0.99 | 0.86/1.20 | 0.78/1.04 |
| Rings, over 0.4.0 | 1.10/1.48 | 1.49/1.55 | 1.97/2.27 | 1.91/2.19 |
| Their CPU a byte | 0.59/0.45 | 1.02/1.02 | 0.77/0.75 | 0.87/0.66 |
| Rings, over copies on four threads | 0.69/0.87 | 0.73/0.87 | 0.76/0.90 | 0.82/0.78 |

From 4 MiB up, the aims for encrypted values were 4 times 0.4.0, for half its CPU. Only reads of 32 MiB met them, and those ranged from 2.8 to 5.8 GB/s.
Four bare sockets miss 4 times too, so on four cores for each end the rest cannot come from Tenure's own code alone.
Twice Valkey at 32 MiB, and level with it at 643 KiB, were both missed. Rings reached twice 0.4.0 only for reads of 32 and 256 MiB. No median speed fell.

Every other interface was to reach 0.9 of a claim in C++:

| Writes/reads | 643 KiB | 4 MiB | 32 MiB | 256 MiB |
|---|---|---|---|---|
| Encrypted: C | 0.99/1.17 | 1.00/0.95 | 1.03/0.80 | 1.02/1.00 |
| Encrypted: Python | 1.03/1.07 | 1.01/0.94 | 1.10/0.70 | 1.17/1.10 |
| Encrypted: cache in C++ | 0.89/0.98 | 1.02/0.94 | 1.10/0.88 | 0.92/0.95 |
| Encrypted: cache in Python | 0.83/0.99 | 1.01/1.00 | 0.87/0.84 | 1.10/1.08 |
| Encrypted: LMCache | 2.12/2.77 | 1.19/1.11 | 0.93/0.75 | 1.04/1.04 |
| Encrypted: SGLang | 2.12/2.57 | 1.19/1.11 | 0.89/0.74 | 0.98/0.99 |
| Encrypted: vLLM | 2.14/2.81 | 1.27/1.05 | 0.80/0.59 | 1.01/0.96 |
| Rings: C | 1.03/0.93 | 1.00/0.88 | 1.13/1.02 | 1.07/1.08 |
| Rings: Python | 1.00/1.03 | 0.97/0.81 | 1.11/0.96 | 1.01/1.16 |
| Rings: cache in C++ | 0.52/0.64 | 0.71/0.72 | 0.90/0.84 | 0.53/0.73 |
| Rings: cache in Python | 0.55/0.75 | 0.67/0.80 | 0.93/0.81 | 0.81/0.97 |
| Rings: LMCache | 1.03/1.18 | 0.96/0.99 | 0.89/0.78 | 0.88/0.93 |
| Rings: SGLang | 0.98/1.17 | 1.00/1.06 | 0.95/0.83 | 0.91/0.86 |
| Rings: vLLM | 0.95/1.09 | 0.99/0.94 | 0.89/0.78 | 0.82/0.87 |

The cache over rings clearly misses, and the plug-ins do for large values. C and Python make the same call as C++, so their rows show the noise, which is 20% or more.

## A full pool of 32 GiB

The aim was 80% of the bare limit. With one read for each write, encrypted TCP reached 70, 68 and 65% of bare sockets, and rings 59, 56 and 50% of bare copies. Both missed.

The devices used 8.0 of their 10 cores in every encrypted run, where the bare server used all 10. So a count of threads may be the limit. That was not tested.

## On a disturbed machine

These three rounds, at 411cfbb5, lost 14 to 92 s each to other guests. They settle no aim, and need repeating. All were encrypted.

| Load | Aim | Round 1 | 2 | 3 |
|---|---|---|---|---|
| Ten reads for each write, over bare sockets | 80% | 67% | 100% | 72% |
| 256 MiB with a round trip of 2 ms: writes/reads, GB/s | 80% of the next row | 3.30/4.37 | 2.34/3.65 | 1.94/3.79 |
| Four bare sockets on that path | | 3.95/4.06 | 3.76/3.81 | 3.43/3.93 |
| Goodput at twice the capacity, over the best phase's | 90% | 91% | 78% | 98% |
| Light hosts' take p99 meanwhile, over that with no bulk traffic | 2 | 15 | 13 | 1.4 |
| Their time until written | 2 | 13 | 12 | 4.8 |

Overload with deaths did not run. Two workloads are named `overload`, and `measure.py` takes whichever the file system lists first. Name it `bytes/overload`.
