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

That was with phases cut to 2 s, and I took it for the whole story. At full length four runs gave 0.38, 0.43, 2.9 and 9.4 ms, and a trace of a slow one is
still wanted. On the older processor they gave 6 to 9 ms, against 0.5 to 0.9 before this work. The old code's slow claims at that moment were grants, of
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

## Still open

- `workloads/untuned/full.toml` has a claim p99 of 13 ms, and was not looked into, so that it stays untuned.
- On separate machines claim p50 is near the floor's, but p99 is 4.7 times it. A guess, not tested: a restock begins with 4 ms of claims left, and takes two
  round trips, which there is about as long. The margin should follow the time that restocks take.

## Not cured: 1 GiB claims in a small pool

On 256 GiB over 4 devices with 24 workers, most 1 GiB claims are refused with room while demand swings. A map showed about eight segments on each device
over half free and none empty: they drain, but the swing returns before their last blocks go. Filling segments with 32 or 16 free first while empty ones are
short, in place of 96, cut those refusals from 659 to 524 and 490, and did nothing for `runs.toml`. It was not kept. Holders that
[answer requests to defragment](../docs/extents.md#defragmentation) are the cure, and the benchmark's workers ignore them.
