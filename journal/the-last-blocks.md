# Competing for the last blocks

**Problem.** `crowded.toml` asks for so much that releases stop, and from then on a refusal is one read. Workloads that nothing had been
tuned on showed a worse state: a pool over 99.5% full in which releases keep coming. There is always a block somewhere, so no claim
was refused. Each searched until it won, and the next queued behind it. No promise broke, but claim p99 was 100 to 2,000 times the usual.

| Workload | Shape |
|---|---|
| brim | The last phase of `workloads/brim.toml`: 256 workers on 1 TiB want 100%, give or take 5% |
| four | 128 workers on 8 TiB over 4 devices, of one thread each, want 103%. One claim in a hundred is of 100 to 400 blocks |

All figures are claim p99 over TCP at 200,000 operations/s on 32 cores, in single runs of 2 to 4 s. Other work used up to half the cores
for the first rows, so differences under a third mean little.

## The options

| Tried | brim | four | Kept |
|---|---|---|---|
| As it was | 34 to 43 ms | 340 to 450 ms | |
| Spread the choice of segments when blocks are scarce, too | 20 ms | 335 ms | Yes |
| That, and claim again what the worker has just released | 20 ms | 416 ms | No |
| Those, and refuse after one pass if others are seen at work | 506 µs | 8.1 ms | Yes |
| That without the reuse, refusing at once what 8 tables cannot cover | 483 µs | 8.6 ms | Yes |
| Remember for 10 ms that others were at work | 369 to 425 µs | 6.5 to 8.0 ms | Yes |
| Refuse after one or two lost CASes | 394 µs | 7.2 ms | No: no gain |
| Skip the read of the count when a window is likely to do | 329 µs | 5.6 ms | At first |
| Refuse for 1 ms after a refusal, with no request | 294 µs | 4.6 ms | No |
| Refuse only if others were at work *during the claim* | 557 to 767 µs | 12 to 19 ms | Yes |
| **That, and always read the count first** | 505 to 563 µs | 16 to 22 ms | Yes |

The faster rows answer from memory, and were wrong. The test of promise 2 caught it under ThreadSanitizer: a worker that had just competed was refused the
last blocks of a quiet pool. Memory now only chooses how a worker searches. A refusal needs two surveys, both sent after the claim began, that differ;
and the count is the cheapest first of the two.

What is left of `four` is its devices' single threads, each at over 100,000 requests a second. With two threads each the final code gave 1.5 ms.
The price of all this is that workers hold 99.7% of the pool, and not nearly all of it, while they compete. One that is alone still gets every block.

## Reusing one's own releases

I expected this to be the cure. A worker knows the exact word of a block that it has just freed, so the claim needs no read.
[placement/reuse.patch](placement/reuse.patch) has it, against `2492ddd`, with the knobs of the experiment.

| brim, on a quiet machine | 97% full | 99% | 100% |
|---|---|---|---|
| Without: p99, CASes failed | 280 µs, 0.2% | 363 µs, 0.5% | 483 µs, 1.1% |
| With | 242 µs, 3.0% | 369 µs, 5.3% | 635 µs, 7.4% |

The fuller the pool, the more often each segment's table is read, so others take the freed block first, just when it is needed most. It also
would have to spare runs, and segments that are being emptied.

The gain at 97% came more simply. 256 workers that each read ahead for 64 ms wanted four times the segments that there were, so most restocks took
over a home. Reading ahead in proportion to the segments that are nobody's home gave 238 µs against 324, with 0.01% failed.

## Seeing rivals

A worker gives way only if others are at work, or a lone one could not take the last block. The sign was a fall in the free count between two
surveys. But releases hide claims, and a trace showed it missed about a third of the time. Each miss began a takeover or a survey of the whole device.
Now any change counts that the worker's own CASes cannot explain. A change since an *earlier* claim does not start it: that may be the very release
that made room.

## Choosing a device

With `four` at 95% full, p99 wandered between 0.5 and 5 ms. A worker left its device for one with three points more free, which at 5% is a lead
that only appears when its own is nearly out. And it came back on the same terms, so workers gathered on the roomiest device and filled its thread.

| Rule | Three runs, µs |
|---|---|
| Three points' lead; look every 100 ms | 764, 1,769, 1,471 |
| Leave for 2 times the room, return at 0.7; every 100 ms | 1,088, 695, 396 |
| The same, every 25 ms while cramped | 2,933, 307, 281 |
| **Leave for 1.5 times, return at 0.85; every 25 ms** | 350, 316, 462 |

## The crowd that was the benchmark's own

About 200 refusals fall in the last phase of `crowded.toml`, all as it begins, and their p99 stayed at 1.0 to 1.5 ms whatever I
changed. A trace showed a first read of the count taking a millisecond. The generator woke all 512 workers at each phase's start, in case it was a
closed loop. Waking them only then gave 350 to 700 µs. The calls offered are the same.

That was with phases cut to 2 s, and I took it for the whole story. At full length four runs gave 0.38, 0.43, 2.9 and 9.4 ms.
On the older processor they gave 6 to 9 ms, against 0.5 to 0.9 before this work. The old code's slow claims at that moment were grants, of
12 to 28 ms, too few to show in their phase's p99; some of them are probably these refusals now.

## Old against new

Three alternating runs each of `c49bd25` and `0d2cbda`, on the older processor, with its cores kept waiting 0.4% to 5% of the time. Claim p99, in ms:

| Phase | Before | After |
|---|---|---|
| `brim.toml`, 97% | 4.1, 1.7, 2.3 | 1.8, 2.4, 2.1 |
| `brim.toml`, 100% | 30, 32, 32 | 6.5, 10.8, 7.6 |
| `crowded.toml`, over-asked | 2.8, 3.8, 3.0 | 4.2, 3.4, 2.6 |
| `rack.toml` | 0.37, 0.55, 0.57 | 1.17, 1.17, 0.40 |

The last row looked like a loss, so it was repeated on a quiet machine: 183, 179 and 178 µs before, and 186, 183 and 181 after.

## A floor, and all devices at once

Several devices were still slow. A trace showed a refusal walking them in turn, with a count, a window and often a few tables on each. And those that
were granted had drained the pool to one free block in several segments, where each block costs a 4 KiB read.

Now a worker that sees rivals with under 0.3% free reads nothing but the count, so the pool rests at a level where searches are cheap. It asks the other
devices at the same time, and not at all if it did within 5 ms. [placement/brim-options.patch](placement/brim-options.patch) has every option below, against `ba45979`.
The workloads are [mixed](placement/mixed.toml), [over](placement/over.toml) and brim. Medians of three alternating runs: p99 of grants; of refusals, in µs.

| Tried | mixed | over | brim | CASes failed, worst | Kept |
|---|---|---|---|---|---|
| As it was | 733; 13,631 | 3,241; 3,864 | 411; 470 | 5% | |
| A floor of 0.3% | 371; 2,627 | 483; 784 | 455; 431 | 5% | Yes |
| That, and clear a used-up home's hint at once | 466; 2,687 | 462; 641 | 450; 417 | 5%; a quarter or less of before on the other two | Yes |
| **Those, and read half as much again as is needed** | 338; 2,359 | 483; 852 | 429; 396 | 8% | Yes |
| Those, and rank segments with noise | 324; 2,509 | 499; 604 | 409; 382 | 6% | No: too little |
| Those without noise, at 0.4% | 314; 1,306 | 974; 1,292 | 380; 339 | 6% | No: twice the refusals |
| The floor and hints, keeping the last 128 blocks released | 408; 3,195 | 314; 370 | 380; 384 | 14% | No |

In single runs a floor of 0.1% gave 0.7 to 2.8 ms, and 0.03% up to 183 ms.

**The price is refusals.** These workers ask again whenever they are short, so a pool that stops 0.2 points sooner refuses far more often. Grants fell by 3% on mixed and
36% on over, and rose by 2% on brim. On mixed, refusals went from 2,900 to 29,000.

## A busy worker on a network

On 16 real hosts that wanted 105%, the busiest still had a p99 of 100 ms and more. It restocks one batch at a time: 64 tables of three free blocks each, every 8 ms,
is half of what it asks for. Meanwhile it released as many blocks as it wanted, and left them to others.

Keeping them had failed twice, because others take them first. So they go only to claims that are waiting at that moment, when they are microseconds old.

| Claim p99, ms | All hosts | Grants |
|---|---|---|
| Before the floor | 772, 168, 29 | 220,000 to 223,000 |
| The floor | 134, 97, 105, 231 | 162,000 to 176,000 |
| **The floor, and passing on** | 27, 32, 27 | 235,000 to 254,000 |

On one machine it changes little.

That first version handed blocks to the waiting claim itself, and could hang. The blocks were the worker's but still free, so the search for the rest kept
choosing their segments, finding nothing, and trying again. A review found it by reading; every test, the simulation and the long history check had passed.
A property test now claims all that is free while some is still being released. Two cures, on one machine with 4 ms added to each reply:

| Claim p99, ms | Runs |
|---|---|
| Before the floor | 48, 49, 52 |
| The version that could hang | 29 to 135; median of nine, 47 |
| Only to a claim that they fill whole | 42 to 122; median of six, 74 |
| **Into the stock, as many as waiting claims lack** | 33, 36, 72 |

The stock was the right place all along: the search already knows what is in it. Blocks that the worker was asked to give back are not passed on.

It was also quadratic: each release walked the whole queue of waiting claims. The soak showed it, as a slow recovery after both devices had been away for 4 s.
Replaying that on an overloaded machine, claims that were due 3 s after the outage waited 1.1 s before this work, 6.7 s with it, and 1.2 s once a release served only
the front of the queue. Those are single runs.

With a device gone from the 64-machine cluster, p99 without the busiest host went from 143 to 36 ms, on other machines. With it, 467 ms became 500: that host's core is full.

## Old against new, again

Three alternating runs each of `ba45979` and `606e181`, on the older processor. The new code's first run had its cores kept waiting 4% of the time. Claim p99, in ms:

| Phase | Before | After |
|---|---|---|
| `untuned/full.toml` | 10.4, 11.6, 10.4 | 4.3, 4.4, 2.1 |
| `untuned/tide.toml` | 6.8, 6.9, 6.2 | 3.3, 2.9, 3.2 |
| `crowded.toml`, over-asked | 2.5, 2.7, 2.2 | 2.6, 1.7, 1.4 |
| The same, eased: refusals | 4.5, 4.1, 2.9 | 2.1, 2.2, 3.3 |
| `brim.toml`, 100% | 6.6, 7.3, 5.9 | 9.0, 5.9, 7.3 |
| `rack.toml` | 0.60, 0.53, 0.31 | 0.82, 0.29, 0.32 |

On the newer processor the eased refusals took 0.22 to 0.26 ms. The old code gave 0.39 and 0.40 on that machine, so the runs of 2.9 and 9.4 ms were never reproduced.

## Not cured: 1 GiB claims in a small pool

On 256 GiB over 4 devices with 24 workers, most 1 GiB claims are refused with room while demand swings. A map showed about eight segments on each device
over half free and none empty: they drain, but the swing returns before their last blocks go. Filling segments with 32 or 16 free first while empty ones are
short, in place of 96, cut those refusals from 659 to 524 and 490, and did nothing for `runs.toml`. It was not kept. Holders that
[answer requests to defragment](../docs/reference/extents.md#defragmentation) are the cure, and the benchmark's workers ignore them.
