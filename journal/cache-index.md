# The cache's index in shared memory

This follows [the first design](cache.md), whose permits, packing and probes are kept. Unless a figure says otherwise, it is from a shared
32-core virtual machine with a load average of 10 to 60 from other work, so only figures from the same run can be compared.
[The cache's page](../docs/reference/cache.md#speed-and-packing) has the current figures.

## The problem

One Python thread answered every get of a host, and held each value as Python objects, at 600 bytes. A get cost two wake-ups: 122 µs,
beside 3 µs for the load itself. Four faults had one cause, which is that only the keeper could change or read the index. A paused keeper
stopped every get, a writer could not hide a value that it had failed to replace, its record of such keys died with it, and a restart lost everything.

| Option | Why not, or why |
|---|---|
| The same protocol, with a C++ keeper | An empty round trip to the C++ keeper still takes 28 to 110 µs, nearly all of it waking threads. It mends none of the faults |
| A shared index under a robust mutex | A paused user would stop the host |
| A shared index with sequence locks | While the keeper is paused inside a change, a deleter cannot find the entry, and the stale value is served afterwards |
| Users do everything, with no keeper on any path | Allocation, eviction and recovery from a death at any step would all have to be lock-free |
| **Only the keeper links entries; users read them and flip their bits** | Chosen. Each user's step is one CAS on one word, and a set needs one round trip |

Only the last was built. The round trip in the first row is the one that its sets make.

## Who shows a value to readers

The first plan had the keeper commit, as before. It was wrong, and we saw it before writing it. A commit can wait in a paused keeper's socket
while its writer times out and another process deletes the key. The keeper then wakes and brings the value back. So the keeper links an entry
when it reserves the room, and the writer itself clears the entry's *writing* bit. That also saved a round trip.

A key can then have several entries, and an older one must never reappear. Hiding the old value before showing the new would make gets miss
during every replacement. So the writer shows the new one first, and everyone who hides an entry first hides the older ones. To check that each
rule is needed, we took it out and ran `cache_test`.

| Taken out | Result |
|---|---|
| Walking again when a key's entries are there but none is visible | 70 misses of keys that were never absent, in 40,000 replacements |
| The bucket's count of removals | 18,691 such misses |
| The check of the version after a read | A reader accepts bytes that were reused |
| Hiding the older entries first | An earlier value comes back after its replacer died half way |

The racing test caught only the first two. The others need a process to stop at one exact step, so they have tests that stop there.

## Checking after the read, and not pinning

A pin in shared memory outlives a killed reader, and nobody could safely remove it. A version that is checked after the read needs no
such cleaning, but a key that is replaced often could starve its readers. So there are both. The version gives safety. The count of readers
only delays reuse, by a second at most. The price is that a reader that is paused for longer may miss, where it used to keep its bytes.

## Under 100 bytes a value

Keys have up to 1,024 bytes, so the index keeps a keyed 128-bit hash. Among 16 million keys the chance of any collision is about 2^-81.
The table of buckets has a fixed size, since growing it under lock-free readers would be a second protocol. At 16 million values a chain has four entries.

| Order of use | Why not, or why |
|---|---|
| A linked list | Readers would have to change it |
| Sampling, or a clock | The order would no longer be exact, and it is documented as exact |
| A heap of all values, corrected lazily | 16 more bytes each. After every value has been read once, one eviction would sift them all |
| **A pass that collects the oldest sixteenth** | Chosen. It is exact, and holds no state that a restart must keep |

With 16,023,552 values of 64 B, the index took 994 MiB and the keeper 39 MiB, which is 67.6 bytes each. The slowest batch of 4,000 sets,
which included such a pass, took 0.22 s.

Best fit replaced the old bins, with the same shortest piece. The worst share filled was 99.9% for 643 KiB and for 3.12 MiB, 96.9% for
32 MiB + 28 B, 95.8% for the three mixed, and 96.7% for 1 KiB to 32 MiB. One case was bad: a large value among small ones that were used in
random order evicted more than half of them before a long enough run came free. Now, once an eighth is free in crumbs, the coldest blocks are emptied whole.

## Sets and gets as fast as a claim's

| Step | Set of 3.12 MiB, as a share of a claim's write | Get | Set of 32 MiB | Get |
|---|---|---|---|---|
| The Python keeper | 42% | 55% | 42% | 53% |
| The shared index, with each piece an asynchronous call | 65% | 74% | 79% | 56% |
| The same, after the device's writes became faster | 67% | 90% | 73% | 92% |
| One library call for a value's runs, and both sides poll | 89% | 90% | 95% | 96% |

We expected polling by the user alone to halve the round trip. It did nothing: 28 µs became 31 µs, because the keeper still had to be woken.
So the keeper polls too, for 1 ms, and only after two reservations that came less than 1 ms apart. That costs a core while some user makes
single sets back to back, and nothing otherwise. The alternative was to reserve room for the next value ahead of time. It needs no polling,
but it evicts early, and it needs a third kind of reservation that the keeper can take back. It was not built.

## Small gets from many processes

On a quiet machine, alternately with version 0.1.0 and three times each, over rings:

| 64 B a second | 0.1.0, one process | Eight | Now, one process | Eight |
|---|---|---|---|---|
| The cache's gets | 6,165, 6,231, 6,502 | 27,577, 31,781, 28,489 | 162,545, 179,264, 167,855 | 432,695, 660,839, 426,282 |
| Reads of each process's own claim | 298,823, 311,621, 347,647 | 2.06, 2.32, 2.17 million | 232,455, 252,459, 227,691 | 1.22, 1.42, 1.51 million |

The aim was that eight processes get six times what one does. Over TCP they do, at 6.1 to 6.7 times. Over rings they get 2.5 to 3.7 times,
and we have not found why. The index is not the limit: on the busy machine, `exists` of one key rose from 1.2 to 8.5 million a second
with eight processes. The readers of the cache all load from the same four blocks, so we suspected contention for a block in the device. But on
the busy machine, raw loads of one shared block were as fast as loads of separate blocks (774,000 and 769,000 a second, beside 679,000 gets).
That test has not been repeated on a quiet machine. Another untested guess is that the gets, which are timed first, pay for the device's threads waking up.

## Surviving a restart

| Option | Why not, or why |
|---|---|
| The keeper executes its new binary in place | systemd stops the old process before it starts the new |
| The agent keeps the slot for a successor | A new state in the agent, and a new way for blocks to leak |
| **The keeper gives its blocks to its own host** | Chosen. Hand-overs already have a deadline, and change every table word, so no late store can land |

An inbox holds about 200 offers, and the keeper holds a claim for each block. Growing in large claims would not bound their number under churn,
so the library gained `join`. The index stays in its file, and the successor rebuilds only the free runs. With 16 million values a restart took 13 s.
A killed keeper still loses the values, because its slot is fenced and swept.

The same hand-over gives a service its place back. The service holds a second lock, and a keeper that was started on demand ends when it sees that lock held.

## Whose capacity

A capacity used to be the whole host's, so a small one evicted everybody's values. Merely not shrinking at open would have left the same
eviction to the first set. Now a capacity binds its namespace, in bytes, and namespaces share blocks. Giving each namespace blocks of its own
would have been exact, but eviction between namespaces would then take whole blocks.

## Known costs

- Forgetting a value takes about 3 µs. After a large `clear` the keeper does that between requests. After a fence it does it at once, so with
  16 million values sets fail for about a minute. We found this when a stand-in for `join` lost nearly every block, and the restart took 66 s.
- A request for blocks costs two passes over the index.
- Every user can write to the index. A user that scribbles on it can break the host's cache, as it could already by writing to the cache's blocks.
