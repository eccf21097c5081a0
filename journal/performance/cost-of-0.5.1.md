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
