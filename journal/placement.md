# Placement: short leases on segments, and exact counts

**Problem.** Workers choose blocks with no allocator between them. If they choose the same ones, CASes fail and claims take several
round trips. If they spread out, no empty gigabyte is left. And the judged number is a p99, so anything that happens to one claim in a
hundred is on the critical path.

## The options

All were built into the real library (`placement/alternatives.patch`; `PLACEMENT=NAME` chooses) and run on a quiet 32-core machine over
shared memory at 200,000 operations/s, once each. Phases were cut short: rack 12 s (`start` 4 s), churn 12/5/6/12 s, crowded 5 s each.

| Policy | rack: CASes failed, trips, p99 | rack: 1 GiB granted | churn, last phase: 1 GiB granted | crowded 97%: CASes failed, p99 |
|---|---|---|---|---|
| `start`: everyone scans from block 0 | 68%, 6.1, 4.3 s; 121,000/s | 100% | not run | not run |
| `offset`: each scans on from its own place | 9.6%, 1.30, 621 µs | 92.5% | 11% | 90%, 4.7 s; 181,000/s |
| `homes`: its own segments, then empty ones | 0.01%, 1.03, 283 µs | 99.6% | 8% | 0.2%, 40 ms |
| `takeover`: below 10% empty, others' sparse ones first | 0.00%, 1.03, 284 µs | 100% | 100% | 0.2%, 31 ms |
| `emptiest`: leases, emptiest segment first | not run | not run | 100% | not run |
| **`leases`**: a home only while its free blocks last; fullest first | 0.00%, 1.03, 190 µs | 100% | 100% | 0.2%, 254 µs |

The first four read the whole device's counts at each restock, since a worker's own segments can be anywhere. That, not their choice of
segment, is most of why `takeover` is slower than `leases`, and a version that tracked its own segments locally would close much of the
gap. They also share the leases' exact counts and contiguous claims, so they are shown at better than the first design would have been.
`emptiest` ties on these workloads; fullest-first stays because only it drains sparse segments when demand falls for good.

## Why homes are not kept

The first design had a worker keep its segments and reuse what it released in them. But with random releases and demand that swings,
takeover soon mixes every segment's owners, and most releases land in someone else's home. Worse, the worker that is taken over does not
know, and finds out by a failed CAS. Thousands of takeovers a second would be a few percent of claims, which is the p99. So a worker leases
only the two or three segments that it is using up, forgets its releases elsewhere, and almost never needs to take anything over.

## Why the device counts

Leases need to know where the free blocks are, and the first design kept that in hints that hosts update. Three ways were weighed, by
reasoning only: a repair pass (32 MiB of table several times a second, and it needs a manager); a CAS of the count in each release (nearly
always stale); a fetch-and-add in each release (a new operation, twice the log, and still a repair pass for lost replies). The device
already holds the segment's lock and counts blocks by head for quotas, so it counts by segment too. It still never searches or allocates,
but this is one more thing that real hardware lacks, and `docs/hardware.md` says so. The sweep gained from it as well: it skips empty
segments and stops when nothing is left.

## What went wrong on the way

- **Crowded pools stalled.** 512 workers, each with a fresh segment, had all the free space in their homes, so each restock fell through
  to a survey of the whole device, 80 KiB. p99 at 97% full was 12 to 21 ms in the first 3 s. Splitting a roomy home within the window cured
  it; so did the same step for the last blocks of an over-asked pool (grant p99 over shared memory 2.6 ms, then 0.5 ms).
- **Splitting starved large claims.** Leaving 96 blocks to the other worker meant that a claim for the whole pool never gathered them. Now
  only reading ahead splits.
- **"Others are claiming" was judged against an old survey,** so the last blocks were refused to a worker with no rival in sight.
- **Mixed run sizes ate the empty segments.** On `workloads/runs.toml`, which nothing had been tuned on, 62% of 4 GiB claims and 0.7% of
  80 MiB ones were refused. Scattered claims nibbled the gaps that runs left, so runs kept opening empty segments, and each worker sat on
  dozens of half-used ones. Marking a segment as last used for runs, and keeping two such homes at most, made it 10% and none, with the pool
  ten points fuller. Keeping kinds apart mattered; keeping long-lived claims apart was not tried, since the library cannot tell them.
- **A wrong guess:** that the three round trips of a 1 GiB claim made the shared-memory tail. Readying the next run, and answering callers
  before restocking, took the p99 from send only from 112 to 106 µs. `speed.md` has where the rest goes.
- **A queue waited on a trickle.** With one of four devices away and the rest over-asked, a claim was refused only if it alone exceeded
  the free count, so on real machines tens of thousands queued for single releases and timed out. Now the queue is measured against the count as
  a whole. That was checked on one machine only. `scale-out.md` has the other fault that only a real network showed: races for the same segments.
- **Marking run segments made everyone race for the roomiest.** Only the last comparison with the baseline showed it: on
  `workloads/untuned/wide.toml`, closed loop, 1.48 million operations/s had become 0.43 million. Starting the search anywhere in the roomier half
  brought back 1.26 million against the baseline's 1.32. Keeping four homes for runs instead of two changed nothing.

## Short runs cost more round trips than at the baseline

Keeping runs apart from scattered claims left short runs searching more often: on `untuned/wide.toml`, 1.12 round trips an operation against the
baseline's 1.04. Three changes were tried against that, on 32 cores of the older processor, three runs each. The last column is `runs.toml` for 5 s at
a `fill` of 0.86.

| Readying the next run | `wide`: round trips | Million operations/s, flat out | p99 at 150,000/s, µs | 4 GiB claims refused |
|---|---|---|---|---|
| Takes any gap that holds one. **Kept** | 1.12 | 1.30 to 1.37 | 384 to 427 | 124 to 150 |
| Takes a gap that holds two ([patch](placement/room-for-two.patch)) | 1.08 | 1.39 to 1.57 | 350 to 440 | 154 to 168 |
| And of eight segments, the one that holds the most | 1.08 | 1.48 to 1.53 | 363 to 406 | 154 to 162 |
| And puts released runs back in stock | 1.07 | 1.45 to 1.55 | 374 to 401 | 147 to 161 |

Passing over tight gaps buys a tenth more throughput, and leaves them unfilled, so a sixth more of the longest claims are refused. The p99 under a
given load, which is what counts, did not move. None of the three helped `untuned/shelf.toml`, whose runs have 2.5 times the baseline's p99.
