# Noticing a silent device, and its return

**Problem.** With one device of four cut off, healthy claims had 12 times `echo`'s p99 in the first second. A channel counted silence in ticks
of 50 ms, and claims looked at it every 25 ms, so a claim waited 50 to 125 ms. A quarter of the workers lose all their claims for that long,
which is over 1% of that second's claims. The wait must be well under 40 ms for the p99 not to see it.

Each release that waited for the device kept a coroutine, and was sent again at every try for a new link. When the device returned, they
all went ahead of new claims.

## Late, and down

| Option | Why not, or why |
|---|---|
| A shorter fixed wait | A far or busy device would always seem silent |
| TCP's estimate: the mean and four deviations | Reply times here have a long tail. After many quick replies the estimate forgets it |
| **Three times the longest wait of the last two half-seconds, from 3 to 50 ms** | One slow reply raises the limit at once, so a busy device causes one false alarm and no more |

What is timed is the wait for the next reply, not each request's round trip, so a long queue that moves is not silence. The alarm looks
twice, 1 ms apart, because the worker may be the one that was paused.

An alarm this quick will sometimes be false, so it may cost work but must not change an answer. A *late* device is tried last, and claims
that wait for it also try the others. Only a device that is *down*, after 50 ms as before, is left out of a refusal or of the order of offers.

## Releases

Releases wait in a queue, at 16 bytes a block. Once the device is down, one batch of at most 256 is in flight, until the queue is empty.
Pacing them always was rejected: a worker that drops a large claim in a full pool and claims again needs its release to go first.

A blocking `release()` still waits until its timeout. Failing it at once would turn every restart of a device into errors.

## Figures

Each is one run on a 32-core guest that was busy with builds. First, 16 workers at 25,000 operations/s on four devices, of which one is paused for 3 s:

| Claim p99 | Before | First second | Rest of the pause | First second after |
|---|---|---|---|---|
| 0.1.0 | 1.2 ms | 22.8 ms | 1.0 ms | 0.9 ms |
| After | 1.0 ms | 0.27 ms | 0.24 ms | 0.20 ms |
| After, in a later run with the new placement | 0.28 ms | 0.25 ms | 0.24 ms | 0.23 ms |
| `echo`, just after that run, with no device paused | 0.22 ms | 0.21 ms | 0.23 ms | 0.25 ms |

Second, one worker with 500,000 asynchronous releases waiting for a device that is paused for 3 s (`library_speed DIR outage`):

| | CPU during the pause | Slowest claim afterwards | Backlog cleared in | MiB before, during, after |
|---|---|---|---|---|
| 0.1.0 | 174 ms | 479 ms | 479 ms | 6, 531, 539 |
| After | 7 to 9 ms | 5 to 25 ms | 551 to 556 ms | 6, 148, 13 |

Most of the 148 MiB is the callers' callbacks. Freeing them was not enough, since malloc kept 129 MiB. The background thread then called
`malloc_trim` once, after a backlog of 16,384 calls or more had drained. That went when [the queues were bounded](a-line-for-room.md).
