# The long runs of version 0.1.0

These are the results of the model, the long simulation and the soak at one early commit. [The verification page](../tests/sim/README.md) says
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

## The long runs of 0.3.0

The whole long history check first ran at `f844246`, when all the quick checks passed. Thirteen of its 34 clusters failed, and so did two of six in the narrow build. The worst was a quota, or a longer silence timeout, that was
lost when the only device was wiped just after the change. A host was then fenced after 3 s where it had been promised 5. The simulation had found the same fault on two seeds of 200,000, as a quota passed by one block, which made it look small.

| Check | Commit | Result |
|---|---|---|
| The long history | `db69eb2`; `026f530`; `42b78b3` | 30 of 34 clusters passed; all 34; 29 |
| The long fault tests, but for `largest` and the upgrade | `42b78b3` | 50 of 52 passed. Two were refused [a large claim](racing-for-the-last-blocks.md#a-large-claim-leaves-room-for-small-ones), and pass since that rule was taken out |
| 200,000 seeds | `8823a27`; `026f530`; `42b78b3` | 20 failed; 3; 1 |
| The history on 9 machines | `8823a27`; `42b78b3` | Two reads timed out in a stall of 0.2 s, for no cause that was found; every rule held |
| `soak-full.toml`, at 30,000 inserts/s on 8 cores | `026f530` | 423 fences and 297 million records, with no violation or leak |
| `soak.toml`, at 60,000 operations/s on 8 cores | `026f530` | 424 fences and 388 million records, with no violation or leak. Of 295,139 claims of an extent, 12,241 were refused with room |
| The long model | `eb7da6d` | All 15 cases passed |
| `faults/largest.toml` | `db69eb2`, on 8 cores beside three other long tests; `949c0d7`, on 32 | Blocks stood for over 10 s after a fence; passed |

Each change to the product shifts what the seeds do, so each sweep found new failures. The rate is what fell.

**A mend for one seed broke the long history.** In seed 125300, a cache gave up blocks for idle siblings' token want of one block, and another host borrowed them. `4fec97f` left that want out of a host's division.
Two of the four histories at the brim then had the last blocks refused to a worker whose share was what it held. It was undone, and the four passed again. The seed passes too, but only because its run has shifted, so its cause remains.

The other three failures at `42b78b3` were not traced: `drops-make-room` with both managers dead, `evicting-inserts-are-granted` for one insert of 63,727 whose victims were late,
and `refused-give-keeps` for one give of 6,969, whose worker was paused past its timeout and was told that the outcome was open.

## Tests that failed by chance

One run of CI failed three tests that had passed before. Each suite then ran three times in each build, on machines with about twice CI's load.

- **The runbook's example** expected a fenced worker's first rejection to be its store. In 2 runs of 40 it was the library's own load.
- **A child process never reached its `exec`** under ThreadSanitizer, where Python's `vfork` becomes a `fork`. That was not reproduced in 12,000 forks. The tests now use `posix_spawn`.
- **A short history failed,** and its report was lost. It passed about 170 reruns. CI now ends with each failure's own lines.
- The reruns found a test that copied a manager's folder while it renamed a draft, which is mended. Two tests of the benchmark each failed once in six sanitizer runs, and are as they were:
  one missed a fence that another followed within 1.6 s, and one did not fill its pool in a phase of 1 s.

## The long runs of 0.4.0

All ran on 8 cores of a machine that was crowded, so none is a measure of speed.

| Check | Commit | Result |
|---|---|---|
| The long model | `8aa3084` | All 17 cases passed |
| The long fault tests and upgrades, but for `workloads/faults` | `8aa3084` | All 43 passed |
| The long history over shared memory | `8aa3084` | 13 of 16 passed. All three broke only `metrics-count-calls`: one by [a refusal that was not counted](bugs/refusal-of-a-waiting-insert-is-not-counted.md), two by [a shared scrape](bugs/the-history-check-blamed-a-shared-scrape.md) |
| The simulation, stopped short of 200,000 seeds | `8aa3084` | Two failed, by [a fault of the check](bugs/the-simulation-judged-a-refusal-by-a-later-step.md) |
| `soak.toml`, at 20,000 operations/s | `ea0bd0a` | 424 fences and 111 million records, with no violation, leak or healthy host fenced |
| `soak-full.toml`, at 8,000 inserts/s, on the same cores | `ea0bd0a` | 423 fences and 95 million records, with none either. Of 14 million takes, 13,253 went unanswered |
