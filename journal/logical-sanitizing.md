# Zeros for each new owner

[The data path](data-path.md) has since replaced the marks, the scrubber and the bitmaps on this page. Freeing a block still only
changes one word, for the reasons given here.

## The problem

A claimed block must never show its last owner's bytes, and a fenced host's 60,000 blocks must be free within
milliseconds. Discarding one fully written block from tmpfs took 412 and 472 µs in two runs of
`build/test/device_speed` (a busy 32-core AMD EPYC VM). For 60,000 that is 25 to 28 s.

## Options

| Option | Cost for a written block | |
|---|---|---|
| Discard when it is freed | 412 µs, on the release or the sweep | Misses the 10 s promise |
| Discard when it is claimed | 412 µs, on the claim | Ruins the claim's p99 |
| Mark it blank when its word *leaves* free; scrub under the block's lock | A byte. But a claim can wait 412 µs for the scrubber | The first design; not built |
| Mark it blank when its word *becomes* free | 25 to 30 ns for the whole CAS, in a batch | Chosen |

A blank block reads as zeros without touching its memory. The scrubber, or the block's next store, discards it.

## Why the mark moved

The first design marks on the way out of *free* because a kill between the mark and the word is then harmless.
Marking on the way in would blank a block that its owner still holds. But the log's redo closes that window
anyway: the record is staged first, and a restart finishes both mark and word. `crash_test.cc` checks this at
every instruction of a release.

In return, no change of owner ever clears a mark. Only a store does. So the scrubber need not know who owns a
block, takes no table lock, and cannot delay a claim. It settles with stores by a CAS on the mark. A hand-over
never passes through *free*, so it keeps the contents with no rule of its own.

## The budget

Memory is counted in pages, with a bitmap for each written block. `st_blocks` was the simpler source, but it
cannot tell whether a store needs new pages, and overwriting must still work when the budget is used up. The
bitmap also saves an overwrite its `fallocate`. A store that finds no room scrubs first, so memory that was
released a moment ago is never the reason for `no-memory`.

## A wrong guess: what makes a copy

Memory was tied to its boot, inode and birth time. But `cp backup memory` writes into the existing file and keeps
all three. The device would have resumed with an old table, and granted held blocks again. The file now has one
page allocated past its end. Nothing copies that page, and `cp` drops it when it truncates.

## Left open

tmpfs takes one lock for the whole file in `pwrite` and `fallocate`, so a device's stores and discards should
run one at a time, an offer's body among them. One lane overwrites 2 MiB blocks at 9.8 to 12.9 GB/s; several
lanes at once were not measured. CASes and loads of the table make no system call, and never wait for that lock,
except the CAS that clears an offer.
