# The cache: one keeper, and permits that the device checks

This is the record of the first keeper, which was written in Python. [The index in shared memory](cache-index.md) replaced its pins,
its record of failed writes and its one capacity for a host. The scripts that it names are in version 0.1.0.

Figures are from a shared 32-core AMD EPYC virtual machine, with load averages of 30 to 90 from other work.
Times moved by a factor of two to three between runs. Shares of space and counts did not move.

## The problem

Eight model processes on a host must share values, and a value must outlive the process that set it. But a claim dies
with its worker, and that is the promise that keeps blocks from leaking. Something other than the writer has to hold
the blocks.

| Option | Why not, or why |
|---|---|
| Each writer holds its own values | They die with it. Handing them on at exit does nothing for a crash |
| The agent holds them | Its restart must cost no claim, and it holds no blocks by design |
| A keeper holds them, and relays the bytes | Safe, but it adds two copies, and one process carries all of a host's traffic |
| **A keeper holds them, and users move the bytes** | Chosen. The device lets any worker of a host reach that host's blocks |

Only the last was built. The others were set aside by reasoning.

## The first plan was unsafe

It had users make plain raw accesses, with pins in the keeper. But a raw access is judged only by head and
incarnation. Pause a writer after it learns where to write; kill the keeper; let any worker of the same host claim the
freed block. The late store is then legal, and lands in a stranger's claim. Pins cannot help, since they died with the
keeper. A checksum would catch a wrong read, but cannot undo a wrong write. Tying the access to the incarnation covers
a fence, but not the keeper's death.

The device could already check an access against an exact table word, for use after release. So the library gained
`Permit`: a block, its word, and an *era*. The era stands for the device's identity and the full incarnation, because
words start over on a new device. A user's access now works for exactly as long as the keeper's claim does.

To check that this was needed, we put plain raw accesses back and ran the tests.

| Test | Raw accesses | Permits |
|---|---|---|
| Frozen users, then a fence | the reader returned the new owner's bytes | pass |
| Frozen users, then the device's memory is lost | the reader returned the new owner's bytes | pass |
| Frozen users, then the keeper is killed | the late store overwrote the new owner | pass |
| Four users churning through eight faults with random pauses, on both transports | **passed** | pass |

The random test missed the bug. Only freezing a user at the exact point found it, so both kinds of test stay.

## Reuse within a claim

Permits say nothing about bytes that the keeper reuses while it keeps the block.

- **Never reuse them,** and free only whole blocks. It needs no pins. But with values that straddle blocks, exact LRU
  and 90% packing then need compaction, by the keeper. Not built.
- **Validate after reading.** It costs a second round trip, and a key that is often replaced could starve its readers.
- **Pin,** which we chose. A pin lasts as long as its connection, with no lease and no clock: a paused reader keeps its
  bytes, and a dead one's socket closes. The unpin gets no reply, so a get is one round trip.

A store that timed out, or whose writer died, may still land. Its bytes are never reused under that claim: the block
takes no new values, and is released once its neighbours have gone. Dropping the block at once would be simpler, but
then a writer's crash would cost other writers' values.

## Packing

Whole blocks for each value would fill 31% with 643 KiB, 78% with 3.12 MiB and 94% with 32 MiB + 28 B. So a value takes
any free runs, in any blocks. The one choice left is the shortest run worth taking. `python/bench/packing.py` turns a
1 GiB cache over 50 times. Each cell has the mean and the worst share filled, and the mean pieces in a value.

| Values | No floor | size/64, at most 16 KiB | size/16, 64 KiB | **size/8, 128 KiB** | size/4, 512 KiB | Fewest pieces |
|---|---|---|---|---|---|---|
| 643 KiB | 100, 100, 2.4 | 99.8, 99.6, 16.8 | 99.4, 98.7, 6.7 | **98.2, 94.3, 4.2** | 94.2, 94.2, 1.0 | 94.2, 94.2, 1.0 |
| 3.12 MiB | 99.9, 99.9, 3.6 | 99.9, 99.9, 10.2 | 99.9, 99.9, 5.8 | **99.9, 99.9, 2.5** | 97.5, 97.5, 2.4 | 78.0, 78.0, 2.0 |
| 32 MiB + 28 B | 96.9, 96.9, 18.0 | 96.9, 96.9, 38.4 | 96.9, 96.9, 40.1 | **96.9, 96.9, 38.6** | 96.9, 96.9, 17.7 | 96.9, 96.9, 17.0 |
| The three, in equal bytes | 99.4, 96.9, 37.2 | 99.4, 96.8, 26.7 | 99.0, 96.3, 14.5 | **98.5, 95.4, 7.5** | 96.9, 90.7, 3.7 | 92.0, 82.1, 1.6 |
| 1 KiB to 32 MiB | 99.2, 96.9, 39.4 | 99.2, 96.9, 22.6 | 99.1, 96.7, 13.6 | **98.9, 96.5, 9.3** | 97.7, 94.7, 4.3 | 94.6, 90.4, 2.6 |

Mixed sizes with no floor grind values into nearly 40 pieces, and insisting on the fewest pieces fails 90%. We first
chose size/16, expecting any floor to mean fewer pieces. That was wrong for values of one size: with no floor a new value
takes exactly the pieces of the one it evicts, and a low floor breaks that pattern. Size/8 keeps the worst case above 94%.

## Quick misses

A timeout on each call would make every get wait a second while a device is away. The keeper instead reads one byte from
each device four times a second, and answers "miss" for a device that has been silent for half of the asker's timeout.
That keeps the logic in one place, and it is also how an idle keeper learns of a fence. One run, with the default 1 s:

| Fault | First get | Later gets | Until a set and a get worked again |
|---|---|---|---|
| Device paused | 1,002 ms | 0.4 to 0.8 ms | 9 ms after it resumed, with the values intact |
| Host fenced | 0.8 ms | 0.4 ms | 17 ms |
| Keeper killed | 6 ms | 0.1 ms | 216 ms |

## Writes that the keeper never confirmed

With the keeper paused, a `set` or `delete` failed, and a later `get` returned the value that it was to replace.

| Option | Why not, or why |
|---|---|
| Raise, or wait until the keeper answers | A cache's trouble would stop the model's server |
| Clear the namespace after any failure | A pause of one second would cost every value |
| Miss on the keys in doubt, and serve the rest | Each get would check each key, and other processes would keep the stale value |
| **Delete the keys in doubt before any other call** | Chosen. A call pays one test of an empty dictionary, and the deletes serve other processes too |

The keys belong to the process, so closing and reopening a `Cache` does not bring a value back. Past 65,536 keys the whole
namespace is in doubt, which bounds the memory. A late delete may remove another writer's newer value, which is only a miss.
A writer that exits first takes its doubts with it; only the keeper could do better, and it is what was out of reach. So `delete`
returns `None` when it failed, which is false in an `if` and yet differs from "was not there".

## Whose capacity

The latest capacity given used to stand for the keeper's life, so one short script could leave a host's cache at 4 MiB.
Now a capacity ends with its user's connections, and the largest stands: that depends on no order of opening or reconnecting, and
no user can shrink the cache below what another asked for. Shrinking when a large one ends was set aside, because
a server's restart would then cost its values. A capacity for each namespace would need an order of use for each.

## Which weights

Neither LMCache nor SGLang tells its storage anything of the weights but a name.

| Default namespace | Why not, or why |
|---|---|
| A constant | New weights under an old name silently get the old KV |
| Random for each process | Safe, but nothing is shared or survives a restart, and nothing says so |
| A hash of the files at the model's name | The name need not be a path, nor the files what was loaded |
| **None: the plug-in does not start without one** | Chosen. It costs one line of configuration, and the error says what to put there |

## Many queues of release requests

A second `release_requests()` used to make the first queue deaf. Raising instead would stop two parts of a program from sharing a
worker, so every open queue hears each request.

## Where the time went

The keeper is Python, and we expected it to be the cost of a small get. It was not: a miss, which is one round trip to
it, takes 20 to 30 µs, and a 64-byte load 4 µs, yet a hit took 150 µs. The loads were asynchronous, so the library's
thread had to be woken, and then had to wake the caller. Now the last access of a transfer blocks, and the caller reads
the answers itself. Five alternating runs of 5,000 gets:

| | Median get | Sleeps for each get |
|---|---|---|
| All asynchronous | 140, 194, 149, 146, 179 µs | 3.0 |
| The last one blocks | 52, 147, 48, 50, 56 µs | 0.5 to 1.0 |

With a million values, Python's full garbage collections stalled the keeper for up to 0.73 s, close to its users'
timeout. With them turned off, the slowest batch took 0.17 s.

## Times of whole calls

Medians for each value, in a full cache where every set evicts, over shared-memory rings. Batches hold 16 values.
The command is `PYTHONPATH=build/python python3 python/bench/cache_speed.py`. This is one run on a 32-core AMD EPYC
virtual machine that was busy with other work (load average 85), and times vary two- to threefold between such runs.

| Value | `set` | `set_many` | `get_into` | `get_many_into` | Gets by 7 processes | Claimed space filled |
|---|---|---|---|---|---|---|
| 64 B | 87 µs | 19 µs | 47 µs | 9 µs | 15,580/s | 100.0% |
| 643 KiB | 635 µs | 382 µs | 205 µs | 320 µs | 6,561/s | 99.9% |
| 3.12 MiB | 2.0 ms | 2.4 ms | 2.3 ms | 1.8 ms | 998/s | 99.9% |
| 32 MiB + 28 B | 24 ms | 23 ms | 19 ms | 17 ms | 156/s | 99.8% |

A miss takes 32 µs. With `--transport tcp`, `get_into` took 74 µs, 334 µs, 4.1 ms and 38 ms.

## Known costs

- The keeper's death, or its upgrade, empties the host's cache. Surviving it would take a stored index and a hand-over.
- One keeper thread serves a host. Seven readers of small values got 8,000 to 31,000 gets a second in all; batches avoid that.
- While a device that holds some of the cache is silent, all sets fail, for up to 10 s if other devices work.
- Nothing is compacted, so after many deletes the claimed space is underused until later sets fill it.
