# What the bug fixes of 0.4.0 cost

This compares `ce9eb04`, before the fixes, with `69e56fc`, 84 commits later. Plain claims' p99 on `rack` rose by 10%, with 5% more cores. The full pool's p99s and the data path show no clear loss.

## Method

The machine was a virtual one with 32 AMD EPYC cores, of which the devices had 10, and it ran nothing else. Its cores waited for other guests at most 0.2% of the time.
Each commit was built with `make`. The two ran in turn, three times each, with no warm-up. Nothing was tuned.

```sh
export PATH=$PWD/build/bin:$PATH PYTHONPATH=$PWD/build/python
/usr/bin/python3 scripts/measure.py full-night:take
/usr/bin/python3 scripts/measure.py full-night:claim
/usr/bin/python3 scripts/measure.py rack --seconds 2
/usr/bin/python3 python/bench/data_speed.py shm tcp
```

## The runs

Each cell has the three runs in their order. `full-night` is 56 hosts on 5 devices, at 95,000 inserts a second.

| Load | Figure | `ce9eb04` | `69e56fc` | Published for 0.3.0 |
|---|---|---|---|---|
| `full-night`, `take(evict=)` | 89% full, p99 µs | 329, 250, 249 | 290, 263, 263 | 270 |
| | Filling, p99 µs | 205, 191, 193 | 216, 205, 191 | 200 |
| | Full, p99 µs | 214, 189, 191 | 204, 218, 198 | 200 |
| | 12 hosts lose power, p99 µs | 228, 198, 214 | 209, 200, 197 | 200 |
| | A device stalls, p99 µs | 230, 208, 200 | 221, 203, 215 | 210 |
| | Full, p50 µs | 54, 49, 49 | 52, 52, 50 | |
| | Full, cores | 14.3, 13.4, 13.4 | 14.0, 14.0, 13.6 | 13.7 |
| | Full, % of the pool idle in reserves | 0.82, 0.82, 0.82 | 0.82, 0.82, 0.82 | 0.8 |
| | Full, release p99 µs | 508, 606, 307 | No releases | 880 |
| | Power loss, release p99 µs | 21,903, 4,757, 2,785 | No releases | 5,100 |
| | Slowest fence, ms | 3,081, 3,105, 3,012 | 3,048, 3,096, 3,006 | 3,000 to 3,100 |
| | From fence to free, ms | 19.5, 18.3, 16.9 | 17.7, 17.7, 15.5 | 12 (12 to 19) |
| `full-night`, `claim(evict=)` | 89% full, p99 µs | 2,330, 2,669, 1,796 | 2,213, 2,690, 1,612 | 2,300 |
| | Filling, p99 µs | 1,615, 1,317, 1,501 | 1,607, 1,457, 1,865 | 1,200 |
| | Full, p99 µs | 1,364, 1,354, 1,080 | 1,485, 1,427, 1,271 | 1,100 |
| | 12 hosts lose power, p99 µs | 1,006, 867, 800 | 1,053, 838, 823 | 770 |
| | A device stalls, p99 µs | 1,058, 1,248, 970 | 1,022, 918, 777 | 1,000 |
| | Full, p50 µs | 192, 194, 176 | 201, 197, 188 | |
| | Full, cores | 24.9, 25.2, 24.5 | 24.6, 24.4, 24.1 | 24.5 |
| | Slowest fence, ms | 3,106, 3,022, 3,076 | 3,006, 3,022, 3,108 | |
| | From fence to free, ms | 22.8, 13.3, 15.1 | 17.7, 18.1, 20.8 | |
| `rack`, 200,000 operations/s | **Claim p99, µs** | 407, 387, 389 | 441, 427, 410 | 405 (381 to 549) |
| | **Claim p50, µs** | 106, 102, 101 | 112, 113, 107 | |
| | **Release p99, µs** | 385, 368, 369 | 420, 402, 390 | |
| | **Cores** | 18.1, 17.7, 17.6 | 18.6, 18.8, 18.2 | |
| Data, shared memory | Fresh blocks/s from 16 hosts | 6,289, 6,245, 6,497 | 6,498, 6,582, 6,219 | 5,613 |
| | Another host's read meanwhile, median µs | 42, 83, 148 | 158, 153, 22 | 24 (10 to 52) |
| | Its claim meanwhile, p99 µs | 268, 415, 900 | 999, 1,080, 335 | 926 |
| | Its read alone, median µs | 5, 4, 5 | 6, 4, 4 | |
| | Its claim alone, p99 µs | 54, 8, 9 | 11, 9, 9 | 13 |
| | First write of 2 MiB, released memory, GB/s | 6.0, 3.9, 4.1 | 6.1, 4.7, 10.4 | 3.8 |
| | The same, new memory | 5.1, 4.2, 4.5 | 3.9, 3.9, 4.1 | 3.8 |
| | First write of 32 MiB, released memory, GB/s | 4.9, 4.2, 4.3 | 4.1, 4.1, 3.8 | |
| | The same, new memory | 4.3, 7.0, 4.3 | 3.9, 4.1, 6.5 | |
| Data, TCP | Fresh blocks/s from 16 hosts | 5,043, 5,452, 5,245 | 5,472, 5,205, 5,035 | |
| | Another host's read meanwhile, median µs | 92, 89, 96 | 98, 97, 85 | |
| | Its claim meanwhile, p99 µs | 2,933, 1,786, 2,512 | 2,204, 2,570, 2,329 | |
| | Its read alone, median µs | 22, 18, 22 | 15, 15, 20 | |
| | Its claim alone, p99 µs | 59, 78, 44 | 52, 77, 49 | |
| | First write of 2 MiB, released memory, GB/s | 2.8, 2.4, 2.8 | 2.6, 2.7, 2.5 | |
| | The same, new memory | 2.3, 2.3, 2.3 | 2.7, 2.3, 2.3 | |
| | First write of 32 MiB, released memory, GB/s | 2.1, 2.2, 2.2 | 2.6, 2.2, 2.3 | |
| | The same, new memory | 2.2, 2.2, 2.2 | 2.6, 2.2, 2.2 | |
| All | Refusals; unanswered calls; failed runs | None | None | |

## What changed

- On `rack`, every run of `69e56fc` was worse than every run of `ce9eb04`. The median p99 went from 389 to 427 µs, the p50 from 102 to 112 µs, and the cores from 17.7 to 18.6.
  This rests on three runs of 2 s each, and the nearest two p99s are 3 µs apart.
- The median p99 of `claim(evict=)` in the full phase rose by 5%, to just above the earlier range. The ranges overlap, and the stalled phase got quicker.
- Two first writes over shared memory were lower in every run: 2 MiB into new memory by 13%, and 32 MiB into released memory by 5%. Such writes varied from 3.8 to 10.4 GB/s on one commit, so this may be noise.

## The README's figures for 0.3.0

| Figure | README | `ce9eb04`, median | `69e56fc`, median | Holds? |
|---|---|---|---|---|
| Takes: full; power loss; stall, ms | 0.20; 0.20; 0.21 | 0.19; 0.21; 0.21 | 0.20; 0.20; 0.22 | Yes |
| `claim(evict=)`, full, ms | 1.1 | 1.35 | 1.43 | No, on either commit |
| The same in the power loss, ms | 0.77 | 0.87 | 0.84 | No, on either commit |
| The same in the stall, ms | 1.0 | 1.06 | 0.92 | Yes |
| Plain claims, ms | 0.41 | 0.39 | 0.43 | 5% above it, but within the published range |
| A silent host is fenced, s | 3 | 3.1 | 3.0 | Yes |
| From fence to free, with takes, ms | 12 | 18 | 18 | No, on either commit, but within the published range |
| The pool idle in reserves | About 1% | 0.8% | 0.8% | Yes |

The three that fail also fail before the fixes, so this does not show the fixes to be their cause. A virtual machine's speed changes by the hour.

## Which fix slowed `rack` is not known

`ce9eb04` was timed against `2707b94`, the 22nd of the 84 commits, on another machine of the same size. Each of three rounds ran `/usr/bin/python3 scripts/measure.py rack --seconds 2` four times.
Other guests disturbed half of the runs.

| Round | Commit | Cores waited for other guests | Claim p99, µs | Claim p50, µs | Cores |
|---|---|---|---|---|---|
| 1 | `ce9eb04` | 12% | 536, 3,823, 10,730, 26,321 | 112, 152, 206, 1,227 | 18.8, 19.0, 17.6, 14.6 |
| | `2707b94` | 17% | 89,277, 11,614, 2,962, 1,152 | 6,159, 270, 182, 146 | 11.7, 17.3, 18.8, 19.8 |
| 2 | `ce9eb04` | 10% | 1,135, 58,967, 1,268, 518 | 144, 2,842, 150, 120 | 19.6, 12.9, 19.1, 19.2 |
| | `2707b94` | 0.6% | 1,032, 556, 454, 477 | 130, 119, 114, 115 | 19.1, 19.0, 18.7, 18.5 |
| 3 | `ce9eb04` | 0.6% | 418, 584, 461, 710 | 109, 122, 116, 130 | 18.2, 19.2, 18.9, 19.3 |
| | `2707b94` | 0.1% | 451, 415, 431, 425 | 111, 108, 110, 106 | 18.6, 18.3, 18.3, 18.1 |

Nothing was refused or unanswered. Even the quiet runs vary by more than the 10% that was sought, so they neither blame nor clear those 22 commits.

## Not timed

The README's rows for 22 and 82 machines, its column for 0.2.0, and the 0.27 ms of a server that only replies. Nor were programs that evict when refused, `rack` for its whole 30 s,
encrypted transfers, `worker_speed.py`, the cache, or any other workload.

## With the later fixes

`ce9eb04` was timed in the same way against `7a224fa`, on another machine of that size, with `rack` for 5 s and data over TCP alone. Its cores waited for other guests at most 0.4% of the time, most in the first run of `7a224fa`.

| Load | Figure | `ce9eb04` | `7a224fa` |
|---|---|---|---|
| `take(evict=)` | 89% full, p99 µs | 251, 278, 274 | 288, 263, 253 |
| | Full, p99 µs | 220, 195, 194 | 199, 195, 197 |
| | 12 hosts lose power, p99 µs | 231, 228, 199 | 218, 205, 199 |
| | A device stalls, p99 µs | 304, 209, 199 | 233, 214, 208 |
| | From fence to free, ms | 13.5, 14.4, 13.0 | 16.7, 16.7, 16.3 |
| `claim(evict=)` | 89% full, p99 µs | 1,394, 2,012, 1,427 | 1,950, 2,079, 2,370 |
| | Full, p99 µs | 1,639, 1,726, 1,274 | 1,639, 1,147, 1,095 |
| | 12 hosts lose power, p99 µs | 880, 1,016, 924 | 1,139, 857, 866 |
| | A device stalls, p99 µs | 945, 1,120, 978 | 1,492, 842, 1,037 |
| `rack` | Claim p99, µs | 374, 420, 368 | 446, 385, 368 |
| | Cores | 17.9, 18.6, 17.5 | 19.8, 18.3, 17.7 |
| Data, TCP | Fresh blocks/s from 16 hosts | 5,399, 5,322, 5,352 | 5,400, 5,185, 5,356 |
| | First write of 32 MiB, released memory, GB/s | 3.0, 2.9, 2.5 | 2.5, 2.2, 2.4 |

Nothing was refused with room, or unanswered. The sweep after takes was 3 ms slower in every run, and no large write was quicker than 0.3.0's slowest. The median of `claim(evict=)` at 89% rose from 1.4 to 2.1 ms, with ranges that overlap.
Three runs cannot tell the rest from noise. An earlier comparison, of `fb069e6`, gave `rack` 407, 405 and 522 µs against 462, 406 and 401.
Python's calls, which now allocate once more, and the cache were not timed.

## With the last fixes

`ce9eb04` was timed in the same way against `2ab18c9`, with `python/bench/cache_speed.py` in place of the data path. The cores waited for other guests 0.2 to 0.6% of the time, and both commits were slower than before.

| Load | Figure | `ce9eb04` | `2ab18c9` |
|---|---|---|---|
| `take(evict=)`, p99 µs | 89% full | 539, 682, 287 | 472, 308, 391 |
| | Filling | 237, 478, 223 | 242, 239, 234 |
| | Full | 232, 220, 215 | 287, 254, 220 |
| | 12 hosts lose power | 241, 229, 248 | 303, 290, 230 |
| | A device stalls | 288, 210, 318 | 321, 327, 257 |
| | From fence to free, ms | 17.2, 21.3, 23.2 | 16.4, 21.0, 19.2 |
| `claim(evict=)`, p99 µs | 89% full | 2,930, 1,715, 3,001 | 2,451, 1,632, 2,371 |
| | Filling | 1,694, 1,180, 1,500 | 1,796, 1,518, 1,757 |
| | Full | 2,044, 1,425, 1,555 | 1,388, 1,472, 1,593 |
| | 12 hosts lose power | 1,414, 878, 1,294 | 1,212, 922, 1,210 |
| | A device stalls | 1,682, 1,083, 1,124 | 1,326, 1,016, 1,421 |
| `rack` | Claim p99, µs | 453, 381, 513 | 434, 408, 496 |
| The cache, 64 B gets a second | One process, thousands | 170, 170, 148 | 101, 100, 91 |
| | Eight | 524, 551, 801 | 621, 591, 510 |
| The cache, % of a claim's own speed | Set of 643 KiB | 87, 89, 85 | 75, 75, 70 |
| | Its get | 101, 98, 99 | 87, 82, 86 |
| | Set of 3.12 MiB | 97, 91, 99 | 76, 79, 76 |
| | Its get | 102, 99, 98 | 89, 84, 88 |
| | Set of 32 MiB | 95, 97, 98 | 84, 85, 80 |
| | Its get | 100, 101, 100 | 92, 78, 84 |

Nothing was refused with room, or unanswered. The cache's large sets and gets lose 12 to 22 points, which is what [the digest](../bugs/cache-gets-other-bytes-after-a-restore.md) should cost. One process makes 40% fewer small gets; which fixes cost that was not traced.
The median p99 of takes in the full pool rose from 220 to 254 µs, with ranges that touch. No load here has a memory budget that binds, so evicting for memory was not timed.
