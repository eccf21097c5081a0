# Only a demand that can be met evicts

**The problem.** The managers judged one thing: the claim that a worker's record names. Four other demands reached them unjudged, and each cost other hosts values for nothing.

| Demand | How it passed | Cost in 0.5.1 |
|---|---|---|
| Hopeless claims between small ones | They counted in the worker's pace | 240 of 750 values, and all of its own host's |
| A set above its host's share | A keeper claims block by block | 390 of 900 |
| A run above the quota | Its wish named no host | 26 of 250 |
| An extent that another device granted | It left a wish on each device that it tried | 5 to 7 of 63 |

**The rule.** `Sharing::drop_hopeless_claims` judges every demand, and the rest only sees to it that each arrives there whole.

- A claim of over 16 blocks counts in the pace only once one as large has been served. Until then it only stands. If the standing claim is hopeless, the largest claim in the pace is judged too, unless it is small and its worker replaces such claims. A first form left out all small ones, and a model that tested it emptied a cache with claims of 16 under a quota of 12.
- A keeper states a value that is larger than all it holds. Its claims then stand as one, which may lie on any devices, and must fit the share by itself, since a cache can evict all else.
- A wish names its head, and is judged as one more claim of that host. Only a caller's last refusal leaves one.
- An add leaves no wish. It already tells the managers once every device has refused it, and that was always judged.

## Options for hopeless claims

| Option | Result |
|---|---|
| Drop the whole want with the claim | Small claims beside a hopeless one got 0 of 100 ([the bug](bugs/oversized-claims-emptied-caches.md)) |
| A flag for "all its claims are large", as in 0.5.1 | One small claim clears the flag |
| Cap the want at 16 blocks while a hopeless claim stands ([the patch](only-a-demand-that-can-be-met/cap-hopeless-wants.patch)) | The expected failure passes. By reading, a pool with no free block still gives up 16 in vain, and small claims grow by 16 blocks a round, which breaks promise 12 in a large pool |
| A second want in the record | Not built. The record is full, and it would be one more forecast |
| The worker judges by its share | Not built. It has a share only after its want has made room short |
| **Large claims earn their place in the pace** | Nothing is lost, and small claims beside two hopeless sizes have nine tenths of their share within 3 s |

**Costs.**

- A newcomer's first large claim has room made only for itself, so its pace begins one round later.
- A large claim that fits, behind larger ones that never will, waits a second for each of those. Turns now go only to smaller claims, and also to those that do not wait. Before, two hopeless sizes could pass the turn between them for good.
- A worker of 0.5.1 still counts hopeless claims in its pace. The managers then drop its whole want, so it costs nobody values, but its small claims get no room while it keeps trying. Its wishes cannot be judged, so its runs get a place only if they wait or are retried.

**Wrong steps.** With the wants of all who were at their shares dropped, the pool seemed not to be full, and a host that gives nothing back crept past its share (seed 18012). A worker whose want had been dropped seemed not to turn its blocks over, so no place for a run could have them: 3 of 5,000 seeds broke promise 9. And at first a hopeless claim still marked its worker as claiming. Every cache then left its 0.25% free for it: 3 blocks of 1,024.

A keeper asks again only 5 ms after a refusal, so a hopeless set's retries hid the sets beside it, and their cache grew by 7 blocks a second. A refusal now stands only for values of its own kind.

## The coldest go

A placed claim needs room on one device, and any blocks there will do. The request named the first in the ledger, so a cache lost 38 to 46 of its 100 hottest values.

| Option | Verdict |
|---|---|
| Name all the blocks on the device, with a smaller `amount` | A program that releases what `blocks` names would release everything |
| Name none | Such a program would pay on the wrong device |
| **Keep `blocks`, and add the range `within`** | Old programs do as before. A cache chooses its coldest in the range |

## A take's ceiling

A ceiling says that the pool has no more for this worker, so takes evict. Three things set one though there was room, and under a quota each did as a drain began.

| Change, each on top of the last | Victims in 25 drains: a quota of 4 times, twice and 1.5 times what is held |
|---|---|
| An order that asked one device sets none | 1,017; not run; not run |
| A share that only a quota limits keeps no worker on its own two devices | 6; 1,252; 2,978 |
| A refusal by the quota's parts sets none, if the whole has room and a manager can move them | 0; 0; 21 |

The last 21 came while a refill was late, for which a take evicts by design. The guess was that the first change would do, and that it would fail the placement test of a burst, as it [once had](bugs/a-drains-start-made-takes-evict.md). Both were wrong.

## The last manager

A share outlasted its figures by 5 s, since figures lapse in an overload too. But the worker already reads when a manager was last at work, by the device's clock, so its own slow link does not age that.
A share now ends once that is over 1 s ago. If a device is so crowded that no manager reaches it for as long, its workers do as with no manager until figures come again.

**Tests.** `hopeless_demand_test.cc`, `tests/cache/test_cache_demands.py`, `LapsedFigures` and `Take.MayStillGrow…`.
