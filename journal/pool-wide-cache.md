# The pool-wide cache

**A value stays where it was set, and its owner has the device send the bytes.** The asker finds the owner by a hint.

## The problem

A prompt that one host had cached missed on every other. With random routing over 64 hosts, chat got a seventh of the hits of one large cache.
[The trial](pool-wide-cache/trial.md) compares moving, copying and only reading, and lists 16 rules. Its prototypes, of which two use hand-overs, and its simulator lie beside it.

## Where the product differs from the trial

| The trial | The product | Why |
|---|---|---|
| Letters arrive on the bulk connection | Each call borrows a loop with connections of its own, eight to a process | Only the caller's thread touches its buffers, a look-up never waits behind another thread's gigabyte, and giving up is hanging up. The price is connections |
| Torn values reach the asker, and fail their digest | The keeper reuses no bytes until the device says that their letters have ended, and recalls the letters when it needs the room | Torn bytes may be a private namespace's. [Spoiling](foreign-bytes.md) evicts neighbours, and only waiting would let a paused asker stop sets for 10 s |
| Pieces of 256 KiB | 96 KiB | They then need no loan of the device's buffers |
| 256 letters wait for a connection | 4,096, and 8 MiB for each sending host | 512 workers may ask one holder at once, and a count alone bounds no memory |
| 16 keys are looked up first | 1,024 at once, in pipelined requests | 256 take 0.3 ms, which is little beside their bytes |
| An epoch is a counter | A time plus a random number | With one device silent and another new, a counter would start again at a number that cleared values still have |
| A clear raises every device | It then reads them all again | A device that lost its memory meanwhile can be told the old epoch. `model/epochs.pml` shows both errors |
| A hint has a fingerprint, a head and an hour | Also a count of changes | Else setting a key again changes nothing, and a clearing that was decided earlier removes a right hint |
| One bucket for each block | At least 65,536, and memory only for pages that are touched | A pool of 1 GiB would hold 8,192 hints |

Devices read who is a member from `cluster.toml`, and not from the policy. So a device with an old file admits a host that has since been taken off the list. A ban is the quick and sure way to shut one out.

vLLM asks about one key at a time, on its scheduler's thread. A paused holder would have stopped every request for 100 ms, so the plug-in answers `RETRY` and asks on a thread.

## Measured

By `python/bench/pool_wide.py`, from Python over TCP with two devices, on eight cores of a machine whose load was about 100.

| Measure | Result |
|---|---|
| The chat trace with values of 40 KiB, 16 hosts, random routing; one run | 35.6% hits. Private caches get 7.8%, and one cache as large as all 35.5% |
| A miss of 256 keys | 333 to 353 µs, with a p99 of 0.8 to 1.1 ms |
| 64 hosts read one prefix of 5 MiB together, four times a second | No miss in 1,280. The holder's p99 goes from 432 to 826 µs |
| The same, flat out | No miss in 2,929. The holder's p99 goes from 0.6 to 45 ms |
| From a fault in a stream of long gets to the end of the first miss, on three devices | Paused: 101 to 102 ms. Killed: 6 ms. Fenced: before `tenure fence` returns |

| Another host's values, as a share of a private get's speed | 256 x 4 KiB | 256 x 643 KiB | 40 x 32 MiB |
|---|---|---|---|
| The first version; three runs | 132 to 146% | 67 to 85% | 71 to 74% |
| Later, with digests computed as bytes arrive; one run | 103% | 62% | 49% |
| The same, and the asker polls for 200 µs; one run | 106% | 69% | 61% |

Polling also cut a remote get of 64 B from 149 to 81 µs, and a shared set from 82 to 59.
Letters stayed at 2 GB/s: one thread received, copied and digested them, from one connection to each device.

## Long gets

A get of 8 MiB or more is now shared among up to four threads, each with its own connections and asks. They use the last three of a process's eight boxes, if those are free.
These are shares of a private get's speed, over TCP on 16 cores of a busy machine. Each row has three runs, in turn with another row's. A private get reached 3 to 9 GB/s.

| | 1 x 643 KiB | 32 x 643 KiB | 256 x 643 KiB | 16 x 32 MiB |
|---|---|---|---|---|
| One thread | 58 to 71% | 64 to 68% | 36 to 47% | 45 to 60% |
| **Four threads** | 70 to 81% | 55 to 80% | 76 to 95% | 96 to 130% |
| Those, and letters of over 96 KiB on the device's lanes for transfers | 46 to 54% | 63 to 82% | 72 to 98% | 110 to 115% |
| Only letters of over 1 MiB there | 52 to 56% | 63 to 71% | 59 to 106% | 99 to 155% |
| That, and two pieces in each turn | 55 to 82% | 56 to 81% | 76 to 79%, and one disturbed run | 92 to 108% |
| One piece, and the note first, from the old lane | 56 to 75% | 65 to 81% | 90 to 104% | 89 to 121% |

The first column runs the same code in the first two rows, so it shows the noise.
**The target of 85% is met for 512 MiB, in two runs of three for 160 MiB, and missed for 20 MiB.** What is left is two round trips, starting three threads, and one more copy at each end. One value is never split.

## A crowd that reads flat out

63 hosts read one prefix of 5 MiB, on eight cores, while its holder gets a page of its own. Letters run on the lanes for small requests, and each asker has a share of a lane. [A patch](pool-wide-cache/transfer-lanes.patch) moves
long letters to the lanes for transfers, and counts all that one host lends as one host there.

| Cores of the devices and the holder | Device | Gets that missed, of 4,300 to 9,800 | The holder's p99 alone, and meanwhile, in ms |
|---|---|---|---|
| Eight for both | As it is | 0 | 0.27, 2.1 |
| | Lanes for transfers | 0 | 0.44, 1.1 |
| | Those, and one share | 0 | 0.43, 0.85 |
| Six and two | As it is; five runs | 0 | 0.59, 4.0; 0.48, 3.7; 2.2, 3.2; 0.68, 0.64; 0.52, 0.90 |
| | As it is, while the machine was busiest; three runs | 47, 59, 0 | 3.6, 6.1; 4.0, 6.5; 0.86, 1.6 |
| | Lanes for transfers | 73 | 0.47, 3.5 |
| | Those, and one share; two runs | 14, 24 | 0.83, 2.4; 1.8, 3.5 |
| | The whole patch, with the note first; three runs | 4, 20, 17 | 0.34, 1.8; 0.52, 0.57; 2.2, 0.85 |

**The patch lost, since gets missed in every run on six cores, and in none of the runs between them.** Later, gets missed without it too, when the p99 alone was 4 ms. The likely cause is that a connection's look-ups follow it to a lane whose thread gives way to others, and they wait only a tenth of the timeout. That was not traced.
The machine's other load moved the p99 alone fifteenfold, so these runs neither meet the target of twice nor refute it. The median rose by at most 45%.

## Wrong guesses

- **A hot holder would suffer from answering.** Its keeper only reads the index. What it meets is busy devices: when 64 hosts read flat out, its p99 was 45 ms if they read its prefix, and 44 ms if they read their own copies.
  Its median did differ, 25 ms against 1.8 ms, and that is unexplained.
- **The first bytes of a value come first.** They come through several devices, so a test that waited for them hung.
