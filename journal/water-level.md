# One water level

This replaces [fair shares](fair-shares.md) and the rules of [the last blocks](the-last-blocks.md). [Policy](../docs/policy.md#fair-shares) has the rule as it stands.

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
| A want counts only after a refusal, a lack of a run is no refusal, and plain workers pass their shares while 0.625% is free | With 1 GiB claims beside small ones, 60 to 83% of small claims were refused with a seventh of the pool or more free. Now none is, and 0.4% with claims of up to 22 GiB |
| Content workers are asked only for one that is below its share | A lone joiner ate the gap at each round, and had 142% of its share after 2 s |
| Blocks are moved only for a claim of over 16 blocks, within an even share | Caches that were asked to move did not grow again, so a rich host drained them one claim at a time |
| A quota is confirmed before a refusal for it | Workers were refused for 0.15 s after their quota was lifted |
| A listener is asked again only when it has paid, or after 0.5 s | Not measured. Programs either add up requests or go by the latest, and this suits both |
| Three weights within a host, not two | Not measured. A worker with a listener would get only half of what its host's cache has |

## Wants that lay idle

`workloads/inserts/full-4.toml` scored a claim p99 of 10 s for programs that evict when refused, against about 30 ms for 0.2.0: over 1% of their claims were refused while over 1% of the pool was free.
The first guess was that slow read-backs delayed the victims' releases. With `read_back = false` nothing changed. The cause was the wants. Three times a 100 ms gain is 3% of the pool at that rate, and it lay free while listeners were held to their shares.

The workload was cut to 2 TiB, 16 hosts and 30,000 inserts a second, and run on four machines of 8 cores, once or twice on each. Cells are ranges over those runs, for the filling and the full phase.

| Variant | Refused with room | CASes missed, % | Claim p99, ms |
|---|---|---|---|
| 0.2.0 | 0–107; 0–45 | 5–6; 13–14 | 13–36; 25–36 |
| Before | 3,806–9,838; 909–2,567 | 4–7; 0.2–0.3 | 10,000; mostly 10,000 |
| Wants capped at 1/200 of the pool, alone (one run) | 0; 0 | 29; 14 | 54; 36 |
| Listeners pass their share while 1/160 is free, alone | 664–1,572; 197–541 | 4–7; 0.2–0.4 | 10,000; 5–15 |
| The same, and they are asked for nothing meanwhile | 272–470; 0–46 | 4–8; 0.2–0.4 | 30–54; 4–14 |
| They pass it while 1/320 is free | 191–468; 0–43 | 3–6; 0.5–0.7 | 18–59; 5–12 |
| That, asked for nothing, and wants capped at 1/100 | 0; 0 | 17–20; 4–5 | 30–54; 10–20 |
| That, asked for nothing, and wants capped at 1/70 | 0; 0 | 9–12; 0.8–1.1 | 31–37; 7–16 |
| **1/320, and wants capped at 1/70** | 0; 0 | 7–16; 0.5–1.7 | 15–51; 6–17 |

A tight cap alone brings back the race for the last blocks, because limits then come only after the pool has hit the wall. The worker's own look at its device is 10 ms old instead of 200, so it holds the free space steady,
and the loose cap takes off the surges when everyone pays a debt at once. Takes were slower with the cap (p99 2.4–3.5 ms against 1.2–2.4, though always run first), and gain nothing from it, so it applies only when someone can be refused.

Both changes were first made for plain workers too, unmeasured. The simulated hall then missed 18% of its CASes with the smaller margin, and 43% with the cap as well, so they apply only to listeners.
The first form let a listener pass its share while room was being gathered for a waiting claim, since one device's free blocks stood for the pool's. Two of 20,000 seeds caught it.
The history check found the reverse: a worker's own refused claim was placed, and then kept its smaller claims out for a tenth of a second. Only a claim that waits does that now.

## Wrong guesses

- That a want of three times the pace is harmless when the pool has room. Where claims are large, the difference between claims and releases over 100 ms exceeds the free blocks.
- That a retried claim should always count once. Hosts at their shares then seemed content, were let into the gap, and were asked to leave it, several times a second.
- That an evicting worker pays its debt by inserting. One whose share was below one claim evicted nothing, since no victim would have made room.
- That a worker which owes nothing can be counted on again. One that never paid was then relied on half of the time, and a joiner beside it got a quarter of what it asked for.
- That a record stored once a second is better than none. It was believed for 0.5 s after its worker had released everything.

## What is left

- In pools under 512 GiB wants are not capped, and 2 GiB is kept free, so a listener may still be refused with over 1% free.
- An extent that an operator adds does not make the receiver's cache yield, as a hand-over does.
- A large claim of a host above an even share gets no blocks moved for it.
- The simulation's scenes of a full pool still fail on rare seeds. In one that was traced, a worker evicted spare victims although it could renew none, and a joiner with no share yet kept them; that is mended. In 115069 a joiner that never gives back still ends far above its share.
