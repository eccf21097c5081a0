# Catching two holders, when one of them may not know it was fenced

The benchmark must notice a block that two workers hold at once, at millions of operations a second, without trusting
the library. The trouble is that two workers *believing* they hold a block is normal. A paused host is fenced, its
60,000 blocks go to others, and it believes in them until it wakes.

## Options

| Option | Why not, or why |
|---|---|
| Each worker logs every grant and release; sort and check afterwards | Exact. But a 30-minute soak has 360 million operations, and memory must stay flat. Not built |
| Stamps only | The workloads stamp 2% of small claims, and `single.toml` none. Kept as a second check |
| The audit only | It reads what the device did, so it cannot see the library hand one grant to two callers. Kept as a third |
| A shared array of holders, and forgive any host that a fault has hit | Blind exactly where the bugs would be: a block reissued before its holder's fence was complete |
| A shared array; note each clash with its time; judge at the end against the fences' times | Chosen |

An entry names a *life*: one process under one incarnation of one device, and one life of that device's memory, since a
wiped device counts incarnations from 1 again. A worker enters a block after the grant and
strikes it out before the release, so the recorded span lies inside the true one. A clash is kept once for each pair of
lives, with its first time. The fence's time comes from the head record, on the device's clock.

The same bookkeeping gave two more checks for a word each. A life keeps the send time of its last successful write,
which must precede its fence. And a life that was told its claims are lost must have a fence at all.

In a profile of `single.toml` at depth 64, entering and striking were 3.1% of all samples, and all of the benchmark's own
code 12%.

## What I got wrong

**I blamed only the earlier holder.** The first version asked whether the life whose entry was found had been fenced.
The examples and the quick workloads all passed. Then a two-minute soak, with twenty kinds of fault overlapping on
24 hosts, reported 4 blocks held twice while the audit of the same run was clean. The check had a hole that fits: a
worker can be paused with a grant waiting in its socket. It is fenced, the block goes to another, and on waking it
enters the stale grant *over* the rightful owner. The finder is then the fenced one. A unit test with that order of
events is counted as a double hold unless the finder's fence is considered, so a clash is now excused if either life
had ended. The stale entry also displaces the true one, which would have shown as a leak; a displaced life enters its
blocks again before leaks are counted.

**Then I excused too much.** With either fence as an excuse, a library that woke and granted blocks from a stock of its own
would have passed, and the audit cannot see that either. The finder's fence now excuses only claims sent before it.

**I took "some device has the unban" for done.** In another soak a host was still banned at the end. The operator's
call had said that it was not complete, and the harness had not repeated it. It does now.

## What it still cannot see

A claim that was under way while its host's incarnation changed may belong to either side of the fence, and the public
API does not say which. It is counted, and released at once, rather than entered under a guess.

Times are compared with 200 µs of slack for the two clocks. A block reissued less than that before its fence is left to
the audit, which has the device's own order.

## An offer that lost its turn

Once in 744 judgements, the history check saw an accept take the newer of two hand-overs. The tape showed that worker sending claims during its accept.
A claim from stale stock marks its blocks as the worker's until its CAS misses, and an accept gave up on an offer with such a block, and went on to the next.
A unit test reproduced that. The accept now waits one round trip for the miss. The first guess, an earlier accept that had timed out, was wrong: that would have
freed the blocks, and they arrived.
