# Fair turns on a device that is short of CPU

**Problem.** 64 hosts of 16 workers write 256 KiB now and then, while the device shares one core with 12 busy loops. A write of 32 MiB [timed out](bugs/many-light-writers-time-out.md), and so did hundreds of light ones, though their median was half a second.

**Wrong guesses.** The loans of buffers were blamed, but without any the writes still failed. My first runs also dialled all 1,024 links while the device was starved, and so timed that too.

## Five causes

| Cause | Now |
|---|---|
| A request that waited a second for its turn looked idle. It was sent to a small lane and back, to the end of the line | It stays |
| A lane whose thread had no core looked idle, so lanes passed their lines to and fro: 106,000 moves for 8,000 writes | A lane's load counts those that wait |
| A turn was charged by the wall's clock. A host during whose turn the thread lost its core then waited until every other had been served for as long | A turn of over 250 µs is charged by the thread's clock |
| Transfers yielded every 400 µs, and each yield gave the core to all the busy loops | They work for an eighth of the time that they were away, up to 4 ms |
| A long transfer had one worker's part of its host's share, and queued for memory after each piece | Connections whose next piece is waiting share half of the lane, and keep a loan for 4 MiB |

These are single runs over rings, on a machine with a load average of about 300, with [these switches](a-starved-device/switches.patch). Identical runs differed severalfold in their failures, so only the last five rows clearly differ from the first.

| Causes mended | The large write, s | Light writes a second | The slowest, s | Writes that failed |
|---|---|---|---|---|
| None | Timed out | 435; 628 | 10 | 873; 70 |
| 1 | Timed out | 504 | 10 | 1,314 |
| 3 | Timed out | 356 | 10 | 348 |
| 1 and 2 | Timed out | 545 | 10 | 1,263 |
| 1 to 3 | Timed out | 485 | 10 | 99 |
| 1, 2 and 4 | 8.7 | 1,686 | 7.1 | 0 |
| 1 to 4 | Timed out | 1,467 | 2.6 | 1 |
| Those, and a transfer goes first within its host | Timed out | 1,113 | 9.0 | 1 |
| Those, and a host's transfers have a share of their own | 7.0 | 1,314 | 3.4 | 0 |
| Those, and they have eight shares | 5.1 | 1,183 | 3.0 | 0 |

Two lines with equal time were chosen over a weight. No fixed weight is enough for 1,024 hosts, and with two lines each host keeps at least half of its equal share.

## Old and new in turn

| | The large write, s | Light writes a second | Writes that failed |
|---|---|---|---|
| Rings, before | Timed out in all three | 434; 457; 400 | 1,051; 359; 1,025 |
| After | 3.0; 2.4; timed out | 1,194; 1,473; 296 | 0; 0; 249 |
| TCP, before | Timed out | 128 | 1,801 |
| After | Timed out | 144 | 1,613 |

One worker with one core at each end was 4 to 7% slower over rings, by the medians of 21 passes. The same build against itself differed by up to 18%. The change was not timed by itself on many cores.

## What is left: giving up adds work

Where it still fails, small writes fail like the large one. A turn then comes after more than 3 s, so the worker takes its link for dead, dials again, and sends the same piece to the end of the line. Only an answer buys more patience.

**A mass start has the same cause.** 256 agents were started together on 16 devices, all on two cores. They dialled about 9,000 times a second, and had not settled after 100 s, since a beat's link is given up after 0.2 s and the second link after 2 s.
One run of two then fenced healthy hosts. I had thought that such agents were simply silent for want of a core. Whether two cores could carry that pool once settled was not measured.

[A patch](a-starved-device/more-patience.patch) doubles the patience at each timeout, up to the usual five times. Both expected failures then pass, and in one run the dials fell to about 3,500 a second, but that pool did not settle either.
It was left out: after a short cut a beat could wait a second for its next dial, which shortens the cut that a host survives, and the fault tests were not run with it.
The next thing to try is more patience only once the device's kernel has acknowledged all that was sent, since dialling again cannot help then.

The expected failures are `Overload.ExpectedToFailAWriteWhoseTurnComesAfterFourSecondsSucceeds` and `AgentOnASlowPath.ExpectedToFailBeatsAgainThoughHandshakesTakeOverTwoSeconds`.

**A newcomer** gets its share slowly for [another reason](the-onset-of-overload.md#open), which was not traced. On the simulated clock it has 23% of it after 5 s, and `placement_test` expects that failure.
