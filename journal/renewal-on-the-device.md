# Renewal on the device

## The problem

A cache in a full pool evicts in order to insert. As a release and then a claim, that changes five counts twice, can lose the block to another
host in between, and passes the block's memory through the allocator. [A renewal](renewal.md) is one CAS from a slot to itself. Three things about it were not obvious.

## Redoing it after a kill

A restarted server finishes the run of CASes that its last record names, on each word that still has the old owner. A renewal keeps its owner, so that
would raise some generations twice. The worker would then find neither its old word nor its new one, and the block would leak.

| Way | Cost |
|---|---|
| Keep the sum of the run's generations in the record's spare byte. A prototype did this | Runs of at most 255 words, or 7 in the narrow build, and the words must change in order |
| Keep a count of the words done | Two stores cannot be made one, so the word at the count is in doubt |
| Keep each word's lowest generation bit beside the ring | 64 bytes a lane, for any run |

The last was chosen. The log's format is unchanged, and adjacent renewals are one record. `crash_test.cc` kills the server at every instruction of a run.

## Keeping the page

This was [undone later](device-capacity.md#a-renewal-gives-its-page-back), since a real pool then faults in a page for every block.

A prototype left the page in the root with nothing valid. That has three faults. A store at another offset builds an index around an empty page, a whole-block
store loses its first chunk to pages, and the device cannot take the page back without the block's lock.

So a kept page is a root that covers no byte. Loads need no new case, the next store aims the page at any offset, and anybody may take it with a CAS on the root.
The device takes them all back when 7/8 of the budget is used, or before it fails a store, and keeps no more until use is under 3/4. One pass over the roots thus serves a whole shortage.
Blocks with more than a page keep nothing, since their next write costs far more than the allocator does.

## Written inserts

Each insert replaces one block and writes 64 bytes to it, with no transport. These are millions a second from `device_speed inserts 1 8`, in three alternating runs on
a virtual machine with 32 AMD EPYC cores. The log is staged and merged in all, and saved only in the last column.

| Way | 1 lane | 8 lanes | 8 lanes, log saved |
|---|---|---|---|
| Release and claim, with the allocator's shared locks | 6.0, 6.1, 6.4 | 1.9, 1.2, 1.1 | 1.9, 2.2, 2.0 |
| The same, with a stock of pages for each lane | 6.8, 6.8, 7.0 | 45, 38, 38 | 16, 23, 17 |
| Renewal, with those stocks and no kept page | 6.2, 7.5, 5.1 | 47, 44, 41 | 23, 22, 17 |
| Renewal with a kept page | 7.5, 8.2, 8.2 | 54, 55, 48 | 18, 25, 26 |

The aim was six times one lane on eight. Renewal gives 5.8 to 7.2, and plain claims 5.4 to 6.6. With the log saved, both give 2.3 to 4.2, because each store is a record and
[the log's thread](cas-path.md#the-logs-thread) is then the bound. Over a transport, a store costs microseconds, so a device does not get that far.

A lane's stock passes pages on 64 at a time, since in the server claims and stores run on different lanes. The benchmark has both on one lane, which flatters the stocks.
Chunks and indexes that are released still go through one queue.

## Wrong guesses

- That the kept page was the whole gain. Once lanes have stocks it adds only a quarter to a third.
- That refusals were worth keeping as evidence. A host at its quota filled a small log's ring of rejections in under a minute, so refusals for room are now plain traffic.
