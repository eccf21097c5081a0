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
**The target of 85% for long prompts is missed.** Letters stay at 2 GB/s: one thread receives, copies and digests them, from one connection to each device.

## Wrong guesses

- **A hot holder would suffer from answering.** Its keeper only reads the index. What it meets is busy devices: when 64 hosts read flat out, its p99 was 45 ms if they read its prefix, and 44 ms if they read their own copies.
  Its median did differ, 25 ms against 1.8 ms, and that is unexplained.
- **The first bytes of a value come first.** They come through several devices, so a test that waited for them hung.
