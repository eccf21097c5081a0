# Measuring release 0.3.0

[The performance page](figures-0.4.0.md) has the figures. This page has what they leave out.

## The example workloads against 0.2.0

Commit `6ff1c4a` and 0.2.0 ran 28 workloads in turn, with phases cut to 1 to 8 s. Most ran once, and the worst losses up to three times: see [plain.txt](plain.txt).
`trace`, `flat`, `network-day`, `faults/`, `quick/`, the halls and the soaks did not run. Three runs of one build differ by a quarter, so a single run's loss of that size may be noise.

| Loss of over a tenth | 0.2.0 | `6ff1c4a` | Cause, and the state since |
|---|---|---|---|
| `refill`: from fence to free | 0.14 to 0.24 s | 2.9 to 4.1 s, and a quarter of claims refused | Bulk threads were confined to some cores. `ac84204` undid that, and the next run took 91 ms |
| `serving`, `written`: release p99 | 0.4 to 1.9 ms | Up to 18 ms | The same. `serving` then took 1.0 ms, and `written` was not repeated |
| `full-caches`: refusals with room | 0 to 2 | 6,000 to 17,000 | Hosts at their shares were refused while 1% of the pool was idle. After `7815253` there were none, and p99 was 8.9 ms against 38 |
| `evict`: refusals with room | 0 to 507 | 7,000 to 43,000 | **Still there** at `9514ee6`: 6,000 to 24,000 in a phase. Unexplained |
| `throng`, over-asked: claim p99; release p99 | 1.6 ms; 1.0 ms | 9.8 ms; 15 ms | Unexplained. On a disturbed machine, `9514ee6` took 15 and 35 ms against 32 and 18 |
| `throng`, 95% and 98%: p99, with up to a fifth more cores | 0.46 to 0.72 ms | 0.75 to 1.3 ms | Unexplained. The disturbed run had the opposite order |
| `brimming`; `untuned/full`: small claims refused | 63%; 71% | 84%; 78% | Unexplained. Both ask for more than there is, and both use 30 to 40% fewer cores |
| `rack`: p99; cores | 353 µs; 16.5 | 402 µs; 18.5 | Not traced to a change. The profile below shows where the cores go |
| `whole`: p99. `stream`: GB/s | 1.2 ms. 10.1 | 2.3 ms. 8.5 | Bulk threads were confined then. Not repeated |
| `prompts`, tight: large claims refused. `reclaim`: from fence to free | 0.15%. 21 ms | 1.2%. 28 ms | Unexplained, in one run each |
| p99 in one run of `small-pool` (70%), `churn`, `brim` (97%, 100%), `crowded` (over-asked), `pause`, `untuned/full` (open) | | 1.1 to 1.9 times | Unexplained |
| p99 in one run of `single` (depth 64), `storm` (settled), `roomy` (closed), `hot` (open), `written` (200k) | | 1.1 to 1.4 times | Unexplained |

Programs that evict when refused also lose on `full-mixed` and `full-tide`, as the performance page shows. On `full-tide`, 11 to 39% of their CASes miss, against 4 to 27% before.
Before `7815253` it was 3 to 9%, but then over 1% of claims were refused with room. That change may have traded false refusals for a race over the last blocks, but the later machine was also disturbed.

The gains: `three-sizes` is granted every 1 GiB claim at 90% full, where 0.2.0 refused 7.6%. The closed loops of `untuned/` serve 1.5 to 3.1 times as much. `prompts`, when tight, has a p99 of 1.7 ms against 12.

## Where a plain claim's cores go

This is `perf record -a -e cpu-clock -F 499` for 2 s of `rack.toml` at 200,000 operations a second, once for each target. A thousand samples are one core. The totals differ by 5%.

| Samples | Tenure | `echo` | Gap |
|---|---|---|---|
| Workers and the audit: the program's own code, with the library | 3,280 | 1,241 | 2,039 |
| The same: the kernel | 7,311 | 6,021 | 1,290 |
| The same: libc, libm, libstdc++ and the vDSO | 1,509 | 962 | 547 |
| The device's claim threads: outside the kernel | 2,189 | 1,505 | 684 |
| The same: the kernel | 3,129 | 2,775 | 354 |
| Idle | 14,117 | 17,619 | |

Four fifths of the gap is on the workers' side, and the device's table is a small part. No function of the library or the table reaches a tenth of a core, so there is no hot spot to remove:
the workers' extra 10 µs a call are spread thin, as they would be if the library ran cold after each sleep. In the kernel the largest rise is in `finish_task_switch`, from 963 to 1,491, so Tenure also sleeps and wakes more.
The audit's part was not separated from the workers'.

## What went wrong

- The last set of runs met a machine whose cores waited 14% of the time, which took `echo`'s p99 from 0.3 to about 4 ms. It was cut short in its third round. Its shares and counts stand, but its latencies compare only with each other.
- The first two sets each began minutes before a mend that they would have shown. So no quiet set is of the last commit.
