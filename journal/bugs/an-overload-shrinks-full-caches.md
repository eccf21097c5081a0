# An overload shrank a full pool's caches

**Found by** a model that stressed 0.5.0. On two cores, 96 workers that kept 2 TiB full were asked for four times the inserts that they could serve. They fell from 98% of the pool to 29 to 64%.

**Method.** The [counters of the earlier search](../the-onset-of-overload/counters-and-switches.patch), and one more for each way in which a held block is freed.

| Cause | How the counters showed it | Fix | Least held, a run each |
|---|---|---|---|
| | | | 30, 33% |
| **The load generator released the claims itself.** It counted waiting inserts as held, and their backlog passed its target of nine times the pool | 560,000 blocks entered the outboxes in a second in which 174,000 were evicted | Where `fill` is over 1, it counts only what was granted. The load is heavier for it | 72, 75% |
| Reserves grew fivefold, and victims paid for them. A worker whose record came late gets figures with no share, and then forgot its cap when they lapsed | 115,000 blocks in refills, where the cap is 21,000 | A cache keeps the cap of its last figures. While its orders pile up it remembers them for up to 30 s, and not 5 | 76 to 88%, in eight runs |
| Victims were freed, and could not be won back. One order that lacked a few blocks freed all spare victims, and so did the timer once they passed 1/16 | 160,000 freed in a second, and 9% of the pool free while workers evicted | A swamped worker frees only the lack, or the excess | 84 to 87%, in four runs |

What is still missing at the worst moment lies in reserves, in claims that are on their way to their programs, and in debts that were paid and are not yet claimed.

**A fault of this fix.** The 30 s held [with no manager too](a-swamped-cache-keeps-a-dead-managers-share.md).

**Tests.** `Bench.ABacklogOfInsertsReleasesNothing`, and `Backlog` in `figures_test.cc`.

**Wrong guesses.** The earlier search blamed the product for all of it. Keeping the last share when figures give none made no difference that two runs could show. Nor did a wider search on slow links, or a ceiling that does not follow losses down.

## The newcomer, and the backlog

Both stay expected failures in `placement_test.cc`. These figures are from the simulated clock.

A newcomer that lost one slow race evicted for a second instead of growing. It was then never refused, so it recorded no want, and nobody was asked for room. A worker that is owed much now goes on searching.

| | Newcomer's part of its share after 5 s, where 0.9 is due | Inserts waiting 5 s after a burst, where under 100 are due |
|---|---|---|
| Before | 0.21 | 4,800 to 8,900 |
| A lost race counts as a refusal | 0.25 | 8,844 |
| **No rest for a worker that is owed much** | 0.65 | 8,684 |
| That, and a wider search | 0.57 | 10,106 |
| That, and a swamped worker uses only its own two devices | 0.67, 0.69 | 6,376, 3,164 |

The last row was left out, since such a worker would evict beside a device that is empty. The newcomer now gains steadily, about an eighth of its share a second. What limits that pace was not found.
