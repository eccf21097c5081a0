# One water level

This replaces [fair shares](fair-shares.md) and the rules of [the last blocks](the-last-blocks.md). [Policy](../docs/reference/policy.md#fair-shares) has the rule as it stands.

**Problem.** In 0.2.0 a planner asked for blocks, the guard enforced ceilings, and each worker had four predicates of its own for "no room". They disagreed. A waiting
claim of 16 GiB cost up to 46 times its size, or was never granted. One ordinary worker emptied every other host's cache. Weighted hosts gave back four times the pool before they
settled. A draining device kept its part of each quota. The simulation failed promise 9 or 12 on 7 of 48,000 seeds.

## Where the limit lives

The first two were rejected on a simulator of block counts, with 1,000 to 27,000 random pools each.

| Option | Result |
|---|---|
| A floor that each device enforces | It missed some target in 899 of 1,000 pools, since its shares are each device's own |
| Every worker computes the level | It missed in 371 of 10,000, and 1,024 workers on 16 devices make 164,000 large requests a second |
| **Workers store records, any manager runs one pure function, and each worker loads one share** | It kept promise 12 in all of 21,209 pools. A worker makes two small requests in one packet, ten times a second |

A share is a standing figure, so a lost or repeated message costs nothing. A manager reads each head's records from one device. It reads every device's counts only for a host
whose worker has no record. With 64 hosts, two managers together used 3 to 4% of a core.

## Measured

`room/measure.py`: eight hosts with listeners hold 1 TiB, and a ninth joins. These are the ranges of three alternating runs on a busy 32-core machine, over TCP. The holders keep asking for
more. *Given* is the blocks that they gave back for each one that was needed.

| Case | Devices | 0.2.0 | Given | Now | Given |
|---|---|---|---|---|---|
| A waiting joiner's share after 2 s | 1 | 100% | 1.7 | 100% | 1.0 |
| | 4 | 94 to 97% | 2.1 to 2.8 | 100% | 1.0 to 1.1 |
| | 16 | 35 to 75% | 5.1 to 9.7 | 100% | 1.0 to 1.3 |
| A retrying joiner's | 1 | 100% | 1.5 | 100% | 1.0 |
| | 4 | 95 to 96% | 1.8 to 2.0 | 100% | 1.0 |
| | 16 | 86 to 94% | 2.9 to 3.9 | 100% | 1.0 to 1.1 |
| A waiting claim of 16 GiB | 1 | 0.12 to 0.28 s | 7.6 to 8.1 | 0.19 to 0.22 s | 1.0 |
| | 4 | 0.24 to 0.80 s | 11 to 14 | 0.27 to 0.48 s | 1.5 to 1.7 |
| | 16 | 0.6 s, 2.2 s, not in 3 s | 20 to 46 | 0.34 to 0.46 s | 1.4 to 1.7 |

With idle holders both versions serve a joiner at a ratio of 1.0, though it now ends 3% above its share, since it takes what is kept free. The 16 GiB then take 0.13 to 0.46 s at 1.2 to 1.8.
In 0.2.0 they took 0.13 to 0.26 s at 5.4 to 7.2, and on 16 devices were refused in two runs of three. A claim beyond its share costs nothing, except that idle holders on 16 devices gave 0.3% of the pool, once.

`workloads/flood.toml`, with phases of 1 to 2.5 s, in three alternating runs on 32 cores. Each range covers 1, 4 and 16 devices.

| Phase | Requests an operation, 0.2.0 | Now | CASes that failed, 0.2.0 | Now | Owned, 0.2.0 | Now |
|---|---|---|---|---|---|---|
| Asked for 100% | 1.8 to 2.5 | 0.85 to 1.3 | 18 to 35% | 0.6 to 7.7% | 99.5 to 99.7% | 99.7 to 99.8% |
| Asked for 110% | 1.5 to 2.5 | 0.67 to 1.1 | 37 to 47% | 17 to 29% | 99.8 to 99.9% | 99.8 to 100% |

**The latency targets are not shown to be met.** They were 1.5 times `echo`'s p99 at 95% full, and twice it beyond. The machine's cores were often taken away, and `echo`'s own p99 ran from 0.2 to
10 ms. These are the best and worst claim p99s of the three runs, in ms.

| Devices | `echo` | 95%: 0.2.0; now | 100%: 0.2.0; now | 110%: 0.2.0; now |
|---|---|---|---|---|
| 1 | 0.21 to 6.6 | 0.29 to 0.43; 0.34 to 1.4 | 0.73 to 13; 0.62 to 3.6 | 6.2 to 13; 0.50 to 6.4 |
| 4 | 0.24 to 7.7 | 0.44 to 44; 0.40 to 10 | 0.39 to 20; 0.44 to 8.1 | 0.42 to 12; 0.63 to 4.3 |
| 16 | 0.32 to 10 | 0.86 to 2.4; 0.85 to 6.6 | 1.3 to 50; 0.84 to 22 | 2.5 to 87; 5.5 to 27 |

At 110% a fifth of the CASes still fail. The likely cause is that these workers give nothing back, so no gap is kept, and those below their shares race for each released block.

## Why eight of 27,000 pools never granted a waiter

| Cause | Pools |
|---|---|
| The claim was placed on a device whose holders ignore requests. They were below their shares, so they never owed, and were still counted on | 3 |
| A host's firm blocks lay on that device, while the estimate spreads them evenly | 2 |
| A growing worker with no share took the room | 2 |
| The claim fitted its share, but not its share less the gap | 1 |

Exact counts for each worker granted two of the eight, at a read for each worker and device. Moving on to the next device every second granted five, and moving on when 0.5 s brought no more room
granted four. The last was chosen, since it never abandons a slow gathering. Each move also makes the worker want the claim's size again, which helps against holders that release only their oldest. The gap now
comes only off blocks that are held.

## What the real system added

Each part was added for the failure beside it.

| Part | Without it |
|---|---|
| No host grows past the share that it would have if refused hosts wanted everything | 64 hosts of weights 1 to 100 gave back 1.7 to 1.8 times the pool, against 1.0. Light hosts took what heavy ones were about to need |
| A share binds only while that helps another worker | Figures are 0.2 s old, so a lone worker would be refused what had just been released |
| A want counts only after a refusal, a lack of a run is no refusal, and [idle room is lent](#lending-idle-room) | With 1 GiB claims beside small ones, 60 to 83% of small claims were refused with a seventh of the pool or more free. Now none is, and 0.4% with claims of up to 22 GiB |
| Content workers are asked only for one that is below its share | A lone joiner ate the gap at each round, and had 142% of its share after 2 s |
| Blocks are moved only for a claim of over 16 blocks, within an even share | Caches that were asked to move did not grow again, so a rich host drained them one claim at a time |
| A quota is confirmed before a refusal for it | Workers were refused for 0.15 s after their quota was lifted |
| A listener is asked again only when it has paid, or after 0.5 s | Not measured. Programs either add up requests or go by the latest, and this suits both |
| Three weights within a host, not two | Not measured. A worker with a listener would get only half of what its host's cache has |

## Lending idle room

Programs that evict when refused scored a claim p99 of 10 s, against 13 to 30 ms for 0.2.0: over 1% of their claims were refused while over 1% of the pool was free. Three times a 100 ms gain
is 3% of the pool on `inserts/full-4.toml` and 24% on `evict.toml`, and it lay free while others were held to their shares. Slow read-backs were the first guess, and `read_back = false` changed nothing.

### The first cure

It was tuned on `full-4.toml`, cut to 2 TiB, 16 hosts and 30,000 inserts a second, on four machines of 8 cores. Cells are ranges over one or two runs on each, for the filling and the full phase.

| Variant | Refused with room | CASes missed, % | Claim p99, ms |
|---|---|---|---|
| 0.2.0 | 0–107; 0–45 | 5–6; 13–14 | 13–36; 25–36 |
| Before | 3,806–9,838; 909–2,567 | 4–7; 0.2–0.3 | 10,000; mostly 10,000 |
| Wants capped at 1/200 of the pool, alone (one run) | 0; 0 | 29; 14 | 54; 36 |
| Listeners pass their share while their usual device suggests that 1/160 of the pool is free, alone | 664–1,572; 197–541 | 4–7; 0.2–0.4 | 10,000; 5–15 |
| The same, and they are asked for nothing meanwhile | 272–470; 0–46 | 4–8; 0.2–0.4 | 30–54; 4–14 |
| They pass it while 1/320 is free | 191–468; 0–43 | 3–6; 0.5–0.7 | 18–59; 5–12 |
| That, asked for nothing, and wants capped at 1/100 | 0; 0 | 17–20; 4–5 | 30–54; 10–20 |
| That, asked for nothing, and wants capped at 1/70 | 0; 0 | 9–12; 0.8–1.1 | 31–37; 7–16 |
| 1/320, and wants capped at 1/70, which was kept at first | 0; 0 | 7–16; 0.5–1.7 | 15–51; 6–17 |

It did not carry over. One device stood for the pool, which is wrong if they differ in size or room is being gathered on one, so passing was switched off while any claim was placed. On `evict.toml` a claim of
17 to 24 blocks nearly always was. And the cap made limits come only after the pool had run out, so a quarter of the CASes missed.

### The rule now

A want decides who gives back. It keeps no room free beyond a margin: a claim that its share would refuse takes what *one device* has free beyond 1/200 of its size. Those below their shares claim from
the margin, and the refusals of the others fill it again. The pool-wide estimate, the cap, the two margins and the 2 GiB minimum are gone.

These figures are from `placement_speed` with round trips of 150 µs, since a run repeats exactly. `evict` is whole. `mixed` and `tide` are `inserts/full-mixed.toml` and `full-tide.toml` with a third of the pool,
hosts and rates, so **those two are no longer unseen**, and neither is `full-joiners.toml`. A phase has 50,000 to 200,000 claims. Each row adds one change to the code of its time, or takes one away.

| Change | Where | Without | With |
|---|---|---|---|
| Lending by device, in place of the first cure | `evict`, full: refused with room; CASes missed; p99 in round trips | 61,570; 28%; 39 | 0; 0.3%; 5 |
| A claim is placed only once it has been refused for 50 ms | `mixed`, filling: refused with room | 402 | 33 |
| The placed device goes by the worker's own count, if that is newer, and a refusal has another device counted | The same | 1,972 | 937 |
| A refused debtor has another device counted | `tide`, full again: refused with room | 1,865 | 423 |
| It has all of up to four counted | `evict` with two hosts, joining: the same | 179 | 90 |
| A refusal by the devices has another counted | `full-joiners` at half size, filling, three seeds: the same | 676 to 986 | 412 to 479 |
| Those counts are asked for whenever it borrows, not after a refusal | `evict` with two hosts, joining, four seeds: the same | 124 to 176 | 86 to 123 |
| A refusal is recorded at once, though the worker has been pressed since an earlier shortage | `tide`, full again: CASes missed | 6.5%, and 14.5% at worst | 2.3% |
| A want is twice the gain, not three times, unless the worker is refused | `tide` with `evict=`: held, full; full again | 98.0%; 98.3% | 98.8%; 98.9% |
| That for workers that evict too, and it halves at each look | The same | 98.8%; 98.9% | 99.2%; 99.2% |
| Over round trips of 2 ms, wants stay at three times | `evicting-hall.toml` at an eighth, with no lending, three seeds: CASes missed when full | 5.5 to 8.0% | 2.2 to 2.8% |
| And the margin is 1/128, or 1/40 away from the usual device | The same, with lending | 9.3 to 10.5% | 2.4 to 2.9% |

The slow record was the worst fault for latency. A worker that kept claiming stayed pressed through a roomy spell, so its next refusal was no news, and it went on looking once a second. No share bound for up to a second.

| Tried and dropped | Result |
|---|---|
| Asking a listener for nothing while half of the margin is free | A quarter or a fifth of the blocks asked back, and 0.2 points more held. But debts pile up and are paid in larger lumps: 877 and 1,387 refusals with room on `tide`, against 98 and 321 |
| Managers take what lies idle off the wants | 0.1 to 0.5 points more held on `tide` with `evict=`, against 0.6 to 0.7 for the smaller factor. Their count is too old |
| Wants of 1.5 times the gain, or once | 98.9% and 98.5% held on `tide`, full again, against 99.1% for twice: the pool runs out, and debts come in lumps |
| A count behind every borrowing claim; a wider margin for old counts on a quick network | No gain |
| A debtor's counts last 1 ms, not 5 | A quarter fewer refusals with room with two hosts and none fewer on `tide`, for 0.1 to 0.3 more requests an operation |
| A margin of 1/160 | No fewer misses on a quick network, and twice the refusals with room on `tide` |

Lending needed four limits, each found by the simulation.

| Limit | Without it |
|---|---|
| While a share holds back a worker that gives back, only one that makes room unasked, and pays its debts, may borrow | A holder paid its listener and borrowed the blocks straight back |
| The margin grows by the largest claim of any worker that is owed room | In a small pool the joiner's claim never fitted the margin |
| It grows by the placed claim, on every device | A debtor turned over its blocks on another device, and never reached those on the placed one |
| A worker that evicts, and is far below its share, tries to grow again after 10 ms, not 250 | It took one margin in each 250 ms, and had a sixth of its share after 3 s |

As a check, a workload written afterwards had 33 workers with a skew of 1.1 on six devices, claims of 1 to 3 and 30 to 90 blocks, and two joiners. Refusals with room fell from 5,907 and 1,471 to 106 and 38.
With `evict=`, 99.2% and 99.3% were held, against 97.7% and 98.3%. `room/measure.py` gave joiners 100% of their shares at 1.0 to 1.2, and 16 GiB in 0.14 to 0.58 s at 1.0 to 1.9, in one run.

## Hosts below an even share

The history `brim` broke `full-means-full` and `last-blocks-granted`, which let no free block be kept from a host within an even share. Idle wants were the guess, and were not the cause. One host held 95% and gave none of it back.

| Cause, of 52 refusals in one run | Count | Cure |
|---|---|---|
| The firm host held the level down, and a rival's record still said that it was claiming | 32 | A worker that gives nothing back yields below an even share only to *steady* demand |
| A worker with a share asked its third device only once a second | 12 | With up to four devices it asks all, unless its own demand is steady |
| Blocks were kept for a claim that had been refused once | 8 | Such a host gives way only to steady demand |
| Later runs: blocks were kept for a claim, also a sibling's, that waited for at most 0.2 s | 6 in three runs | A wait counts as steady demand only after 250 ms |

The shares cannot simply be lifted there, since promise 12 needs them: a host that releases a block and claims it again at once never lets a rival in. And records cannot show within 50 ms that a rival has stopped.
But promise 12 is about 10 s of steady demand, so the level applies after 4 s with no pause. The price is paid in those 4 s. On `flood.toml` at half size, requests an operation rose from 0.8 to 1.8, and misses from 19% to 39%, about
half for each of the first two cures. [Leaving the last blocks alone](racing-for-the-last-blocks.md) has since brought that to 1.3 and 13%.

## Seeds that broke promise 12

| Seeds | Cause | Cure |
|---|---|---|
| 123024, 133129, 145561, 167828 | A few pages had used up a device's backing memory. Its capacity was then whatever was held, so each release of unwritten blocks lowered it, and holders were drained in vain | Backing memory limits shares only after a write has lacked it, and while that worker stays pressed |
| 150948, 173045 | The free count of the largest device, times three, passed for the pool's. A worker that never gave back took the room | Lending by device |
| 115069 | A worker that evicts was barred from the placed device by a count that left out its own releases, so it evicted again at every insert | They count |
| 89911 | Room for a small claim included the useless blocks of other devices only in rounds in which none had enough. So it was made and unmade in turn, always just as the waiter looked | It always includes them |
| One in 10,000 full pools, later | Records still showed blocks that had all been released, so a lone cache was asked for two thirds of the pool | A release of 1/16 of the pool is recorded within 20 ms |

## Wrong guesses

- That a want of three times the pace is harmless when the pool has room. Where claims are large, the difference between claims and releases over 100 ms exceeds the free blocks.
- That a retried claim should always count once. Hosts at their shares then seemed content, were let into the gap, and were asked to leave it, several times a second.
- That an evicting worker pays its debt by inserting. One whose share was below one claim evicted nothing, since no victim would have made room.
- That a worker which owes nothing can be counted on again. One that never paid was then relied on half of the time, and a joiner beside it got a quarter of what it asked for.
- That a record stored once a second is better than none. It was believed for 0.5 s after its worker had released everything.

## What is left

- Up to 0.4% of claims are still refused with room while a pool first fills, and up to 1% while one of only two hosts joins, at 5% of the pool in 100 ms. Traces show a listener's debt paid in one lump on a device that the refused worker had counted a few milliseconds before, or, with many devices, had not yet come round to.
- Under 99.2% is held for some tenths of a second after a pool runs out, if it fills by 1% or more in 100 ms. Every worker below the level then wants twice its gain, and the others pay at once. With `evict=` and phases of about 2 s, that made 98.5% on `full-joiners` and 99.0% on `tide`.
- A claim with `evict=` is refused if its worker is above its share, `evict` has nothing left, and no room lies idle. The benchmark's `evict` gives only claims of the kind being inserted, so one debt can use a kind up. That is the likely cause of the 0.1% that `full-mixed` still has refused after its hosts change; none of those had room.
- `evicting-hall.toml` with `evict=` falls far behind on its slow, queueing network, before and after lending: 20 to 50% of CASes miss. The cause was not traced.
- `drops-make-room` failed once in the history `inserts`, at 51% against a limit of 50%. That worker lived for 32 s, and 98% of its refusals came while it was above its share and dropping the excess. Whether lending had made the excess larger is not known.
- An extent that an operator adds does not make the receiver's cache yield, as a hand-over does.
- A large claim of a host above an even share gets no blocks moved for it.
