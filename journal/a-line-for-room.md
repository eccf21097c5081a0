# Reads and writes wait in a line, and batches end on time

## The problem

A channel's queue had no bound, and a request in it could not be taken back. While a device was paused, 32 threads whose writes of 256 KiB timed out after
10 ms grew a worker by 4 GiB in 6 s, since each write left its copy behind. Each timed-out store also left a small load, to prove that the store could no longer
land, and all of those were sent again at every redial. That took most of a core, and claims on a healthy device took 200 ms.

## The line

| Option | Verdict |
|---|---|
| Fail a write when the queue is full | Not built. A write with a long timeout should outlast an outage, and a burst on a healthy device would fail too |
| Remove a timed-out request from the channel's queue | Not built. It bounds the memory by the open calls, but still copies each of them at every redial |
| Keep senders outside the queue until there is room | Chosen |

A channel has room while its link is open and less than 8 MiB is unanswered. While no link is open it has room for one request, which dials. A call that ends in
line has sent nothing, so it needs no proof. Only stores that were really under way are in doubt. They go to the front of the line, where the first serves as
the one request of each redial. So the barrier needed no mechanism of its own. Senders take turns by the piece, which keeps single writes in the order of their calls.

The same 32 threads now grow the worker by 1 MiB. With 2,000 writes a second timing out, claims on the healthy device have a p99 of 1 to 2 ms, and the worker uses
no CPU once the calls have ended. With that bound the library no longer calls `malloc_trim` on the program's heap. What a program's own open calls took stays with malloc.

A transfer's window was 8 pieces, so 32 runs of 4 KiB took 4 round trips. It is now 2 MiB, and they take 1. `write_many` is then just one transfer for each item,
all begun under one hold of the lock.

Single accesses did not slow down. One comparison had writes of 64 KiB going from 32 to 60 µs, but alternating both libraries on one device showed that each runs at either 32 or 50 µs
from one process to the next.

## Writes that held an event loop

The figures are for 160 gathered writes of 2 MiB under asyncio, on a busy machine of 32 cores. Each is how long the loop was held at a stretch, out of the whole transfer, in ms.

| Each step adds to the last | Shared memory | TCP |
|---|---|---|
| The line alone | 54 of 56 | 140 of 141 |
| A turn makes way for asynchronous calls that have waited for the lock | 3 of 50 | 85 of 158 |
| It yields its core meanwhile, and writes of over 64 KiB are left to whoever turns the loop | 2 of 45 | 7 of 123 |
| It makes way for no longer than the call had waited | 7 of 61 | 11 of 141 |

I expected the line to be enough. But each call waited for the lock, which the library's thread held for megabytes at a time. Over TCP two more causes showed in
the times of single calls. The device kept up, so there was always room, and each call sent its own 2 MiB in 0.8 ms. Other calls took 2.5 ms each, which fits a caller
that the kernel had woken on the core where the library's thread spun for it. The last step costs a little, and is there so that a steady stream of small calls cannot keep the loop from its replies for 5 ms at a time.

## Batches that outlasted their timeout

| Call | Before | After |
|---|---|---|
| `claim_many` of 65,536, with a timeout of 10 ms | 0.72 s | 0.07 s |
| `release_many` of 600,000 on a paused device, with a timeout of 2 s | 6.17 s | 2.03 s |

Each item had its own timer and its own error, and making an error opened a pipe, to see whether the process was out of descriptors: 7 µs an item in all. Now a batch
stops beginning items at its deadline, a device's releases are one call, and Python makes one exception for equal errors in a row. Those three gave the figures above.
One look at the descriptors also serves for 1 ms, which helps the items that had begun.

`claim_many([65536] * 4096)` aborted under a cap of 4 GiB. I planned a window of claims, but claims that wait for room would have blocked it. The cause was one
line: each claim reserved 1 MiB for its entries before it had found any.
