# What the fixes after 0.5.0 cost

`ab55d306` and `4af3174f` ran in turn, three times each, on one virtual machine of 32 cores that other guests disturbed. The commands were `eight_workers.py eight` and `data_speed.py --rounds 2 --kib 643 32768 --only 'C\+\+'`.

| | 0.5.0 | After |
|---|---|---|
| Take p99, µs | 437, 1,954, 395 | 972, 2,499, 495 |
| Take p50, µs | 82, 111, 79 | 95, 133, 84 |
| Seconds that the cores waited for their host | 2.5, 23, 3.6 | 14, 57, 4.3 |
| 32 MiB over shared memory, written, GB/s | 16.4, 15.6, 13.4 | 9.6, 11.2, 11.5 |
| The same, read | 12.0, 13.6, 11.4 | 11.0, 10.8, 8.6 |
| 32 MiB encrypted, written | 4.8, 5.4, 5.1 | 4.5, 4.3, 4.6 |
| The same, read | 5.3, 6.1, 4.7 | 5.1, 4.9, 4.7 |
| 643 KiB encrypted, written | 2.4, 2.2, 2.4 | 2.4, 2.5, 2.3 |
| The same, read | 2.0, 2.8, 2.3 | 2.2, 2.1, 2.2 |

Takes and large transfers were slower in all three pairs: writes over shared memory by about a quarter. The later code was also the more disturbed in each pair, so the runs do not show how much of that is its own. No fix was timed alone.

## Again, with the later fixes

The same commands ran on a quieter machine: the takes at `d90b84fc`, and the transfers at `a8059f08`.

| | 0.5.0 | After |
|---|---|---|
| Take p99, µs | 515, 327, 320 | 363, 324, 307 |
| Take p50, µs | 87, 74, 71 | 81, 74, 70 |
| Seconds that the cores waited for their host | 5.3, 0.7, 0.4 | 1.4, 0.6, 0.3 |
| 32 MiB over shared memory, written, GB/s | 10.3, 12.1, 8.9 | 12.7, 14.6, 8.1 |
| The same, read | 13.3, 9.4, 9.1 | 11.0, 12.5, 7.4 |
| The same through the cache, set | 7.7, 9.8, 7.5 | 8.3, 7.6, 5.9 |
| 32 MiB encrypted, written | 5.6, 5.4, 4.4 | 5.6, 5.7, 3.8 |
| The same, read | 5.7, 6.3, 4.0 | 5.2, 5.9, 3.5 |
| The same through the cache, set | 4.8, 4.6, 3.2 | 4.2, 4.2, 3.0 |
| 643 KiB encrypted, written | 2.4, 2.5, 2.1 | 2.8, 2.2, 1.5 |
| The same, read | 2.0, 3.0, 1.9 | 3.3, 2.5, 1.1 |

So the slower takes and writes above were the machine's. Encrypted reads and sets of 32 MiB were 7 to 13% slower in each pair, which is less than the runs differ among themselves.

## At `acf7c8d3`

Three runs each, in turn, on a busier host.

| | 0.5.0 | `acf7c8d3` |
|---|---|---|
| Take p99, µs | 1,754, 484, 487 | 1,278, 717, 610 |
| Take p50, µs | 120, 96, 94 | 113, 101, 97 |
| Seconds that the cores waited for their host | 25.1, 5.6, 2.1 | 12.7, 14.1, 4.3 |
| 32 MiB over shared memory, written, GB/s | 8.7, 8.3, 8.0 | 8.4, 11.3, 12.9 |
| 32 MiB encrypted, read | 4.0, 5.0, 4.7 | 4.4, 5.4, 4.8 |
| 643 KiB through the cache over shared memory, read | 5.2, 5.4, 5.9 | 3.0, 4.4, 5.0 |

The take's p99 was worse in two pairs of three, and in each pair it followed the wait for the host. The last row was worse in every pair, which was not traced.

## At `3393a8d8`

Three runs each, in turn. No shared get was timed, though each load of hints now also reads the roll of keepers.

| | 0.5.0 | `3393a8d8` |
|---|---|---|
| Take p99, µs | 902, 342, 330 | 380, 348, 379 |
| Take p50, µs | 93, 75, 74 | 77, 78, 79 |
| Take and write p99, µs | 15,516, 850, 723 | 846, 1,299, 1,296 |
| Cores | 20.5, 18.0, 18.0 | 18.2, 18.5, 18.5 |
| Seconds that the cores waited for their host | 11.7, 1.3, 0.5 | 1.3, 0.8, 2.2 |
| 32 MiB over shared memory, written, GB/s | 10.2, 7.5, 9.8 | 11.6, 8.8, 8.5 |
| The same, read | 12.0, 10.5, 9.6 | 10.3, 7.7, 6.6 |
| 32 MiB encrypted, written | 4.5, 4.9, 4.6 | 4.9, 5.2, 6.0 |
| The same, read | 4.6, 4.8, 5.1 | 4.3, 4.3, 4.6 |
| 643 KiB through the cache over shared memory, set | 3.6, 1.9, 2.7 | 3.1, 3.8, 4.1 |
| The same, read | 4.1, 5.7, 5.8 | 4.0, 4.4, 4.0 |

In the two quiet pairs a take cost about 5% more, and its p99 2 and 15% more. Three kinds of read were slower in every pair: those of 32 MiB by 14 to 31% over shared memory and 6 to 11% encrypted, and the cache's small ones, again, by 4 to 31%. None was traced.
