# One search

**Problem.** With 2,048 workers in a full pool on a real network, 69 to 78% of version 0.2.0's CASes missed and calls timed out. Workers roamed, delay made
their candidates stale, and each miss added requests. The same version granted under half of the 1 GiB claims in `three-sizes.toml`, where 0.1.0 granted all.

**Method.** `placement_speed` plays workloads against real workers, a manager and devices on a simulated clock. Every figure here is one run, in round
trips unless it has a unit. [search-options.patch](placement/search-options.patch) has each option, against the commit "Play claims with evict= on the simulated
clock"; `SEARCH=NAME` chooses. The constants changed a little afterwards, so [the manual](../docs/formats/placement.md#figures) differs.

## A full hall

This is `evicting-hall.toml` at an eighth of its size, with round trips of 3 ms and devices that queue. Cells are an insert's p99 and the share of CASes that missed.

| One change from all rules | 90% full | Filling | Full |
|---|---|---|---|
| Version 0.2.0 | | 634; 57% | 1,151; 74%, and it falls behind |
| **None** | 2.3; 0% | 76; 16% | 20; 3.4% |
| `no-marks` | 3.4; 0.7% | 62; 15% | 20; 3.2% |
| `always-marks` | 2.3; 0% | 228; 58% | 66; 59% |
| `no-freed`: blocks just freed do not come first | 2.3; 0% | 74; 17% | 21; 5.0% |
| `fixed-trust`: unmarked candidates always last 32 ms | 2.3; 0% | 75; 21% | 21; 5.9% |
| `never-give-up` the last blocks | 2.3; 0% | 611; 53% | 26; 6.3% |
| `common-order` of devices | 2.3; 0% | 128; 25% | 21; 3.8% |
| `no-cramped`: each device is used to its last block | 3.3; 0.5% | 69; 28% | 31; 19% |
| `no-pacing`: any number of packets in flight | 1.6; 0% | 96; 16% | 12; 2.1% |
| **One device 3 times slower** | 3.4; 0% | 369; 30% | 23; 3.7% |
| The same, `no-pacing` | 13; 0% | 724; 62% | 1,087; 66% |
| **One 4 times slower** | | 471; 37% | 30; 3.9% |
| The same, `no-congested` | | 570; 31% | 837; 10% |
| **No manager** | 2.2; 0% | 50; 36% | 55; 40% |
| The same, `never-give-up` | 2.2; 0% | 641; 89% | 1,203; 96% |

- **One packet in flight costs a healthy network** 0.7 round trips at the p99, and saves a slow one. It stays for that reason.
- **Shares did not end the collapse by themselves.** They bind only after a refusal, and the first refusal took a second. The workers of each full device
  moved on to the same next one, as keys cluster in a hash table with linear probing, and each claim then raced for the last blocks of all 16.
- **Free blocks gather on a slow device,** because workers avoid it, and then everyone follows them. With even hosts and one device 4 times slower, treating it as late
  was not enough: the p99 stayed at 792. Letting a claim that still misses after 100 ms choose again made it 21.
- **When a device is cramped.** Half of the roomiest device's room sent every worker to one or two. Half of the mean does not. Three quarters cut the misses on 16 devices from
  3.6 to 5.1% to under 3%, but raised them on 4 devices from 1.5% to 5%, and with no manager from 40% to 60%.

## Marks

Both were built, and the search keeps marks while over 1/128 of a device is free. Without marks, with round trips of 150 µs, small claims have a p99 of 3 to 4
on `rack`, `ragged` and `three-sizes` instead of 1, and most short runs take 3. With marks at every fill, a full pool misses 59% of its CASes, as the table shows.

## 1 GiB claims

These are the 1 GiB claims granted in the last phase, cut to 10 s for the options.

| Rules | `three-sizes` | `ragged` |
|---|---|---|
| Version 0.2.0 | 40% | 61% |
| **All** | 100% | 100% |
| `one-shelf`: short runs may be cut from what was readied for a long one | 98%, and 29% of short runs search | |
| `one-budget`: runs mark as freely as small claims | | 75% |
| `wide-front`: small claims spread over a quarter of the free blocks | | 86%; 38% in the first phase |
| `no-marks` | 100% | 100% |

A map of `ragged` showed where the room went. Marks of 512 workers kept 30% of the short runs' segments unused, and a wide front sprinkled small claims over empty segments.
Neither needed a label on each segment, which an earlier simulation had suggested. The price is that 70% of `ragged`'s short runs search when they are claimed.
On 1 TiB, after a fill at full speed, some seeds of `ragged` still refuse 2% of 1 GiB claims. With round trips of 3 ms, `three-sizes` refuses 4%.

One budget for all runs was too tight for `wide.toml`, where 86% of short runs searched. What was left of each marked stretch had stayed marked for over a second.
Marks now last twice as long as they should be needed, and shorter runs get more of the budget: 0.4% search.

A batch of 16,384 runs of 2 to 200 blocks takes 0.49 s, against 0.67 s one at a time. Version 0.2.0 took 6.8 s and 2.5 s. That is one run of
[batch.py](placement/batch.py) on a busy machine.

## Wrong guesses

- That a run need only look in one window of 1,024 segments. Short runs then settled in every window. `runs.toml` refused 3% of its 4 GiB claims, and none with whole gaps.
- That exact best fit would pack `ragged` better than fit within a power of two. It changed nothing.
- That a claim's second miss proves a rival. Both sets of candidates may be old, and two workers that took turns were refused the last blocks.
- That a claim which has lost a race should ask every device anew. With no manager, those looks alone overloaded 16 devices. It goes by the last 100 ms.
- That the workers with the most claims would share a budget of marks fairly. At 98% full some took all that they wished for, and half of the claims found nothing at hand.

## What is still slow

A program that evicts when it is refused has 9 times the p99 in a full hall that it has at 90%, and the aim was 3. The search is a small part of that: the try that is granted had
a p99 of 5 round trips. The rest is one awaited release for each refusal. While uneven hosts converge, a share falls every 100 ms and one insert pays the whole step. With even hosts the p99 is 13.
The option `slack` refuses a first try 32 blocks early, so that one victim usually suffices. That gave 8.9, raised the median from 2.8 to 3.3, and refuses a worker that is within its share, so it was not kept.
With `evict=` and no reserve, `inserts/full-4.toml` at 2.5 ms has a p99 of 2.8 when full and 2.2 at 90%.

On one machine of 32 cores, that workload with evictions after refusals missed 0.25% of its CASes when full, against 14% in version 0.2.0. But the pool dipped below 99% while hosts
above their shares were refused. The benchmark counted 2 to 5% of the refusals in that phase as made with room, and charges each 10 s. The cause was not isolated.

[Racing for the last blocks, again](racing-for-the-last-blocks.md) has since changed when a claim gives up, and how long a 1 GiB mark lasts.
