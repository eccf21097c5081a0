# Placement, against 0.2.0

These are claim p99s in ms, over TCP on 32 cores of an AMD EPYC: the median of three runs, with their range. This version and 0.2.0 ran in turn, each
under its own benchmark, with one phase of 1.5 to 2 s. The versions differ in more than placement.

```sh
python3 journal/placement/compare.py build/bin/tenure-bench workloads/three-sizes.toml:2@tight
```

| Workload | Claims | 0.2.0 | Now |
|---|---|---|---|
| `three-sizes.toml`, 90% full | Small | 0.83 (0.78 to 1.0) | 0.48 (0.45 to 0.48) |
| | 36 blocks | 2.1 (2.0 to 2.6) | 0.67 (0.64 to 0.74) |
| | 1 GiB | 11 (9.0 to 11) | 1.1 (1.0 to 1.4) |
| `ragged.toml`, 87% full | Small | 1.7 (1.1 to 1.8) | 0.89 (0.74 to 1.0) |
| | 9 to 200 blocks | 3.4 (2.5 to 3.8) | 1.8 (1.5 to 2.2) |
| | 1 GiB | 13 (10 to 17) | 2.0 (1.9 to 2.6) |
| `runs.toml` | Small | 0.40 (0.38 to 0.50) | 0.42 (0.41 to 0.42) |
| | 40 blocks | 0.48 (0.44 to 0.67) | 0.67 (0.64 to 0.68) |
| | 4 GiB | 1.9 (1.5 to 3.3) | 1.8 (1.6 to 1.9) |
| `rack.toml` | Small | 0.36 (0.34 to 0.42) | 0.38 (0.37 to 0.39) |
| | 1 GiB | 0.95 (0.90 to 1.2) | 1.0 (1.0 to 1.1) |
| `untuned/wide.toml` | 24 to 56 blocks | 0.41 (0.38 to 0.49) | 0.45 (0.45 to 0.46) |
| | The same, flat out | 74 (65 to 76) | 4.9 (4.7 to 5.1) |

On the simulated clock:

| Whole workload, with round trips of 150 µs | Its longest claims granted: 0.2.0 | Now |
|---|---|---|
| `three-sizes.toml`, last phase | 40% | 100% |
| `ragged.toml`, last phase | 61% | 100% |
| `runs.toml` | 89% | 99.3% |
| `rack.toml`, `churn.toml` | 100% | 100% |
