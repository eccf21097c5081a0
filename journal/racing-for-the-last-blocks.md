# Racing for the last blocks, again

**Problem.** [One search](one-search.md) dropped 0.2.0's rules about rivals, on the guess that shares would keep the last blocks free. But shares bind only some tenths of a second after a pool fills, and
never with no manager. Programs that evict when refused missed 6 to 39% of their CASes on most workloads, and the aim is 5%.

**Method.** `placement_speed`, one run for each cell. The shares changed meanwhile, so compare only within a table. A count by origin showed where the misses were. In `full-tide`, half of the unmarked candidates missed, and so did a quarter of the blocks that the worker had
just freed. Each claim that raced took what another had freed for itself, and that one then raced too.

## Who gives up

Cells are the share of CASes that missed, and an insert's p99 in round trips of 200 µs. The first row is the rule that was replaced, and each other row makes one change to it, but for the last.

| Rule | `full-tide`, as it fills | `evict`, filling | `full-16`, filling | `full-4`, no manager |
|---|---|---|---|---|
| A claim gives up after two misses of its own | 7.4%; 11 | 6.7%; 13 | 6.3%; 12 | 35%; 34 |
| After one miss | 3.5%; 7 | 3.3%; 8 | 3.3%; 7 | 18%; 20 |
| Load nothing ahead among the last blocks | 7.4%; 13 | 6.7%; 15 | 5.2%; 12 | 34%; 39 |
| A worker that has missed within 100 ms gives up a device where it sees a rival at work | 0.5%; 7 | 1.3%; 11 | 2.8%; 20 | 3.2%; 24 |
| **That, and the claim then gives up the other such devices unasked** | 0.4%; 5 | 1.2%; 6 | 1.6%; 7 | 0.7%; 10 |

One miss proves nothing, since the candidates may be old. The device's `quiet` time does, so a lone worker still gets every block. Giving way with no miss at all gained little more (0.3 to 1.4%),
and would refuse workers that never met. With no giving up at all, 23 to 76% miss.

## One device collapses

With 2,048 workers, round trips of 3 ms and no manager, the long test of bounded work failed: a refusal's p99.9 was 65 round trips, against a limit of 30. Each device's free count and queue showed why.
One device rose just above its last blocks, so every claim that had given up the others went there. Those that had won some blocks gave them back when the count fell, which lifted it again.

| At a quarter of the size | CASes missed | A refusal's p99.9 |
|---|---|---|
| As above | 24% | 80 |
| **A claim that has won some blocks goes on for 100 ms** | 7.5% | 16 |
| Instead: the last blocks are 1/350 of a device | 4.7% | 18 |
| Instead: seeing a rival prolongs the worker's 100 ms | 14% | 39 |
| Instead: a claim that gave up elsewhere never moves on | 18% | 49 |
| Instead: it still tries blocks that it has just freed on another device | 27% | 93 |

That was not enough at full size, where a run either recovers from the first rush or does not. Cells are the CASes missed in the full phase, for three seeds. Each row adds to the one before, but for the last two.

| At full size | Seed 3 | 4 | 5 |
|---|---|---|---|
| The look for the next try travels with each CAS | 3.7% | 64% | |
| A claim that gave up elsewhere gives up at 1/340 | 3.7% | 13% | 29% |
| Seeing a rival prolongs the 100 ms | 3.3% | 5.0% | 4.5% |
| **And it gives up at 1/128 where it has missed and round trips have doubled** | 3.1% | 5.3% | 4.9% |
| The third row without the first | 16% | 2.3% | 7.2% |
| The third row, but 1/340 only by a look since the call | | 58% | 62% |

The third row still failed the long test, with 95 round trips from the tail of that rush. The fourth gives 14. Its price is a refusal with up to 0.8% of one overloaded device free. It was [taken out later](bugs/full-on-an-old-count.md), when that test passed without it.

**How old a count may be.** The history check caught a refusal on a count that was 65 ms old, while that device had 4% free. So a claim goes by counts of 5 ms. But where links are slow, the extra looks
took the misses from 18% to 61% (256 hosts, 300 µs, devices that queue), and from 21% to 69% (`evict.toml`, 1.5 ms). Only slow links keep the 100 ms, and the wider parts. Those two now miss 0.7% and 15%.
On 16 quick devices, the shorter memory raises the p99 of the filling phase from 7 round trips to 13.

**Still missed.** `evict.toml` with round trips of 1.5 ms and 20,000 packets a second misses 5 to 24%, against 25 to 41% before. In real runs on a busy machine, it missed 0.4 to 3.2%, `full-16` 2.5 to 5.8%,
and `full-tide` 3.3%, or 12% in the phase that overloaded the cores. Flat out, 13 to 21% miss.

## A large claim leaves room for small ones

That rule of 0.2.0 had gone too, with its test. Nothing promised it, but a measurement showed that it was wanted. These are `prompts.toml`'s refusals in 5 s of its tight phase, and in 3 s at `fill = 1`.

| A claim of over 1,024 blocks leaves 1/128 of a device | Tight: small; large | At `fill = 1`, small | Of those, with room | The same with no manager |
|---|---|---|---|---|
| Never | 10,276; 240 | 318,000 | 10,000 | 77,000 |
| Unless it waits or is placed | 0; 7 | 245,000 | 102,000 | 0 |
| **And only while no share binds** | 489; 57 | 322,000 | 7,000 | 0 |

Under shares the room was counted as the large claims' own, so it lay idle while small ones were refused.

**The rule was taken out again,** and `a631ded` has it. It refused two existing tests their claims: one of 128 GiB that left 8 GiB, and, under AddressSanitizer, one in a pool where no other claim was being made.
A cap of 2,048 blocks on what is left mended the first. The second suggests that `quiet` can name a rival that is not there. That costs little among a device's last blocks after a lost race, but here it broke promise 9.

## Flat out with reserves

Version 0.2.0 was once seen to take 2.3 s for a refusal on 16 devices. That was not reproduced: in `flat-wide.toml` its slowest took 0.5 and 0.6 s. The same load on the simulated clock, with
128 workers and round trips of 1 ms, stopped the clock. A worker could grow by one block but owed for a whole batch, so its renewal was refused, and ordered again in the same turn.
A real worker then serves nothing until its figures lapse, after 0.5 s. With such victims freed, the slowest of 2.2 million refusals took 63 ms, for a walk over all 16 devices as the pool filled.

Real runs of 256 workers overload 32 cores, and other work ran beside them. The slowest refusals of four phases took 0.6 to 1.1 s before that change and 0.5 to 1.2 s after it, as the slowest grants did. So they show nothing.

## 1 GiB claims had lost their candidates

The p99 of `rack` and `churn` was up to half worse than 0.2.0's. Requests for each operation were the same, 1.04, and so were the small claims' round trips. The 1 GiB claims differed.
Their mark lasted twice the last interval, and at random arrivals a third of intervals are longer than that. These are the shares that needed a search:

| Marks of a whole segment | `rack` | `churn`, by phase | `three-sizes`: its runs of 36 |
|---|---|---|---|
| Version 0.2.0 | 2% | 1 to 4% | |
| Twice the last interval, within 1/6 of the budget | 40% | 23 to 50% | 0.4% |
| 2 s | 46% | 4 to 59% | |
| **2 s, within 1/4** | 13% | 4 to 22% | 0.4% |
| 2 s, within 1/3 | 9% | 3 to 13% | 3.3% |

Up to 8 points of `rack`'s are each worker's first claim. The price is that 96% of `ragged`'s short runs search, against 76%. A quarter of the budget for those too refused 0.6 to 4% of its 1 GiB claims.

Whether this mends the p99 is not known. In three alternating runs the cores waited for other guests 10 to 27% of the time, and `echo`'s p99 was 0.4 to 14 ms.
`wide` has no such claims, and needs fewer round trips than it did.

## What a plain claim still costs

The aims are 1.15 times the bare transport's CPU and 1.3 times its median, and both are still missed. These are `perf` samples of a quarter of `rack` for 5 s, on a busy machine. A thousand are 2.5 µs for each call.

| Samples | Now | 0.2.0 | `echo` |
|---|---|---|---|
| Workers: the kernel | 17,531 | 17,963 | 16,590 |
| Workers: the program, with the library | 7,659 | 7,469 | 4,030 |
| The device's claim threads, without the kernel and libc | 2,116 | 3,715 | 1,404 |

The largest function of the search, `Candidates::take`, has 167 samples, which is 0.4 µs. All the rest of the search has about as many together. So no change to the search can close a gap of 9 µs,
and none was kept for it. The gap is spread over about 60 functions that run cold after each sleep, and the benchmark's own checks of each block.
