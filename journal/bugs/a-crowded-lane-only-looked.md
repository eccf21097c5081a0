# A crowded lane did little but look

**Symptom.** `inserts/overload.toml` [collapsed](../performance/figures-0.5.0.md#overload) on 12 cores, as the pool filled or in its overload. Inserts then went on waiting for seconds, and caches lost up to half of their blocks.

**Method.** [Temporary counters](../the-onset-of-overload/counters-and-switches.patch) in workers, managers and lanes, summed each second, and a profile. The patch applies to a669f651.
Half of the hosts, pool and rates, still on 16 devices, show it on 6 cores.

## The cause was in the device

Before each round a lane looks at its sockets, which costs time for every connection that has work. The round is lengthened to match, but it ended by the wall's clock.
On a crowded core the thread loses its core within a few turns, and the round was over when it came back. So **the more were waiting, the fewer were served each second**, and a backlog kept itself alive under a light load.

In one second, 2,423 rounds with over 30 connections waiting had 113 on average, and served 4. In a full collapse the devices answered 1,300 to 4,000 round trips a second, where they had answered 25,000. The claims threads' time went on polling sockets.

The rest followed from that. These counts are of one half-sized run, with 320 workers and 3.1 million blocks:

| | |
|---|---|
| Why caches gave up blocks | Twelve of a worker's 16 devices were late. Takes failed, and each failed `try_take` still ends a victim for the reserve. One on a late device counts for nothing, so the next ends another: 350,000 blocks a second. Release requests took none by then |
| Why nobody claimed those | They were not free. A million lay in outboxes, with their releases unanswered or not yet sent, while the devices had under 2% free |
| Why inserts went on waiting | The lanes never caught up. Figures had lapsed too, so workers searched and surveyed every device. In other runs they also gave up as many as 2,000 links a second |

**The fix.** A round of claims that loses its core still serves a quarter of the connections that wait. Other rounds are as they were: a quarter of many large writes would starve [a long transfer](../a-starved-device.md).
`LaneTest.ARoundOfClaimsThatLosesItsCoreStillServesAQuarterOfThoseThatWait` serves the lane by hand, and gets 1 of 40 without it. The simulated clock never showed this, since its devices have no lanes and serve at a fixed rate.

## Old and new in turn

The old is 1e11d75e, and the new has only the fix besides. Each table had a fresh guest, and guests differ in speed. † marks a run from which 78 to 214 s of CPU were stolen.

| 10 cores, 2 of them for devices | Old | New |
|---|---|---|
| Take p99 while filling, ms | 11,470; 11,240; 11,710 | 3.8; 9.1; 186 |
| When full | 12,150; 11,560; 11,880 | 0.66; 0.45; 0.46 |
| Thousands served a second, in the overload's last 5 s | 3.7; 1.0; 0.3 | 101; 77; 94 |
| Held at its end | 9; 50; 68% | 91; 78; 88% |
| Held 5 s later | 6; 38; 62% | 97; 73; 95% |
| Take p99 from 2 to 5 s after it, s | 18; 19; 19 | 1.0; 6.3; 3.2 |

| 12 cores, 3 for devices, asked for 200,000 a second | Old | New |
|---|---|---|
| Thousands served a second | 11†; 16†; 7†; 180; 181 | 98†; 115†; 180; 181; 179 |
| Held 5 s later | 29†; 11†; 11†; 98; 98% | 94†; 96†; 98; 98; 98% |
| Take p99 from 2 to 5 s after, ms | 12,740†; 18,760†; 13,850†; 0.44; 0.42 | 6,580†; 2,010†; 0.46; 0.45; 0.49 |

Five of the old code's collapsed runs also failed the benchmark's count of leaked blocks. Those were probably releases still in outboxes, which was not checked. No run with the fix failed a check.

| No collapse on either side | Old | New |
|---|---|---|
| 12 cores and 150,000 a second, which this guest nearly served: take p99 when full, µs | 427; 405; 434; 440; 467; 491 | 396; 509; 451; 412; 458; 454 |
| From 2 to 5 s after the overload | 403; 478; 481; 466; 417; 403 | 398; 480; 407; 374; 438; 427 |
| The least held at a phase's end, once full | 96.7% | 97.0% |
| `eight`, full, on 32 cores: take p99, µs | 298; 369; 308; 320; 326; 326 | 458; 305; 259; 299; 422; 406 |
| The same in the second table's guest, when undisturbed | 281; 291; 270; 316 | 342; 336; 303; 290; 294; 343 |

## What else was tried

These ran with the counters, two pools at a time on 12 cores each, in slower guests. The names are the patch's switches, and `lost` is the fix. Cells give what was held at the overload's end.

| Switches | 150,000 a second | 200,000 | Take p99 from 2 to 5 s after 200,000, ms |
|---|---|---|---|
| None | 71; 97; 19; 68% | | |
| `quarter`: every round serves a quarter | 96; 96; 96; 96% | 86; 92; 92; 93% | 7,510; 21; 2.6; 11 |
| **`lost`** | | 89; 93; 94; 94% | 9,900; 84; 1.1; 1.7 |
| `lost`, and `quota`: a survey merges no policies | | 93; 95; 95; 96% | 78; 3.1; 2.2; 0.7 |
| Those, and `poll`: waiting inserts poll less | | 90; 95; 93; 94% | 469; 1.5; 25; 1.3 |
| `lost`, `quota`, `mem` and `keep` | | 97; 97; 97; 97% | 0.5; 0.6; 0.5; 0.5 |
| Six changes to workers, and none to lanes | 97; 97; 97; 97% | 95; 87; 96; 97% | 0.6; 6,980; 0.5; 0.5 |

The first runs of `quarter` and `lost` at 200,000 may have been disturbed: 10 s were stolen from them and the next pair.

**Wrong guesses.** I first blamed the ceiling after a lost race, which follows a worker's losses down, and then the outbox's window, which shuts while a device seems down. The pool collapsed as badly with the window left open,
and with failed takes ending no victim. Timing rounds by the thread's own clock only doubled the turns in one.

## What is left

Far past capacity, workers' figures still lapse, and they race on all devices. Holdings then dip, and the backlog takes seconds to clear.

**`mem` and `keep` are the next thing to build.** With them a worker remembers for 30 s that room was short, and keeps its last share when figures give it none while under 1/32 is free. Managers give none to a worker whose record came late.
They were not measured apart. They were left out because a share that was lifted on purpose looks the same, so a worker could evict beside room, and no tests were run with them.

## The backlog on the simulated clock

**It is open.** `Scaled.ExpectedToFailAPoolWithFewPacketsToSpareRecoversFromABurstAtItsOwnPace` plays an eighth of the load, whose 3,000 inserts a second need 2,100 packets. One second then has 37,500 inserts.

| Packets a second for all workers | Served a second, in the 2 s after that | In the next 3 s | Waiting then | Least held |
|---|---|---|---|---|
| 10,000, in the test that passes | All | All | 0 | 89% |
| 3,500 | 10,700 | 4,600 | 8,302 | 84% |
| 3,500, with `keep` | 10,200 | 5,000 | 7,359 | 85% |
| 3,500, on 4 devices and not 16 | All | All | 1 | 85% |

So it is no plain queue: the pace halves while inserts still wait, and the earlier pace would have served them all. The test asserts that.
**`keep` does not mend this case,** and `mem` was not tried on it. It needs many devices, but was not traced further, so the real pool's cause may be another. It loses a seventh of its blocks, and not a quarter.
