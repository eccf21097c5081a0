# The long runs of version 0.1.0

These are the results of the model, the long simulation and the soak at one early commit. [The verification page](../docs/verification.md) says
what each of them checks today.

## The model and the simulation

Commit `e981190`, on a busy AMD EPYC.

| Command | Result | Processor time |
|---|---|---|
| `model/check.py` | 5 bounds hold; each of 39 rules, switched off, gives a violation | Under a minute |
| `model/check.py --long` | 7 bounds hold | 2 min |
| `tenure-sim --seeds 100000 --counts` | All pass | 74 min, or 45 ms a seed |
| `tenure-sim --seeds 10000 --counts`, narrow | All pass; 1,429,101 generations wrapped | 7 min |

The 100,000 seeds made 606 million requests, granted 15.6 million claims, and had 988,031 fences of hosts and 695,267 accepted
hand-overs.

## The soak

`make soak` offers 200,000 operations/s over TCP to two devices for 30 minutes, with every kind of fault overlapping. This run, of commit
`e981190`, had 22 cores of a machine whose other 10 were busy, so it is no measure of speed.

| Measure | Figure |
|---|---|
| Violations, leaked blocks, healthy hosts fenced | 0, 0, 0 |
| Records audited: the whole log | 928 million |
| Fences, and the slowest from fence to free | 421; 2.6 s |
| Of 173 million claims, unanswered calls | 0 |
| Claim p50; p99 | 143 µs; 2.2 ms |
| Refused although there was room | 0.017% of scattered claims; 4.9% of 1 GiB claims |
| Memory, the median of each 5 minutes, MiB | Devices 238 to 277; agents 107 to 113; 128 workers 814, 1,013, 999, 994, 1,049 and 1,203 |
| Disk | 4 GiB throughout |

A device that has come back counts as room at once, but workers take a moment to rejoin it. The benchmark charges each scattered claim that is refused
meanwhile 10 s, which sets the p99 of six of the 1,800 seconds. Workers' memory rises with the calls that wait out an outage, and falls as workers are restarted.
