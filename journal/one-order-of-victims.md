# One order of victims

Lateness may cost time, and never a value. So one function chooses every victim, and whatever needs whole blocks waits for copies.

## The problem

In 0.6.0, eight places evicted by block. Moving values was an attempt that gave way to whole blocks after 0.2 s, for over 128 blocks, beside private values, and for 2 s after any clear. Models that tested it wrote 22 scripts in which that cost a floor or the hottest values, most with no fault at all. The same timers made tests fail by chance, and two of those had been loosened to excuse it.

## The options

| Option | Result |
|---|---|
| Keep a fallback, at 3 s | Not built. Both paths would stay, and any stall would still cost values |
| Give floors blocks of their own | Not built. What a floor protects changes with each round, inherited blocks are mixed, and hot values would still go |
| For large debts, move only a floor's values and evict the rest | Tried. It loses hot values, and 4,096 blocks of small values still took 5.6 s |
| Evict in order, and move what stays | Chosen |

## The design

- `Store::next_victim` chooses for sets, capacities, limits, heirs and debts: coldest first, floors last, and nothing on a silent device. A capacity or limit counts those too, so there they compete with their ages frozen.
- A *debt* is a number of blocks, a test for which will do, and who may be evicted. The store evicts, closes the emptiest blocks, and moves only the pieces in them. Whoever made a debt ends it.
- A clear stops no move. It raises its namespace's mark, and begins again only if an older value has moved.
- A set evicts only after a refusal. [A late device](bugs/a-late-device-counted-as-full.md) and [a share that is being filled](bugs/a-prompt-evicted-its-own-head.md) make it wait.

One path still goes by block: [private values beside a library of 0.6.0](bugs/an-old-librarys-clear-could-miss-a-moved-value.md). It can go with the next release.

## How far ahead a debt evicts

The trial evicted for a whole debt at once, so that no value is moved only to be evicted. But debts lapse: a cache had given 14 blocks and lost the values of 56 when the claim was granted.

| Evicts ahead | Copied for each byte given, 4,096 of 5,120 blocks | Lost in vain if the debt lapses |
|---|---|---|
| All of it | 0.2, measured | Up to all of it |
| Three times what it has paid | 0.5, by arithmetic | Three times what it gave |
| A 32nd of the cache | Nearly 1, by arithmetic | A 32nd |

Evicting first saves only the part of the copying that the debt is of the cache. So debts go in steps of a 32nd, and only those of over 1,024 blocks, which could not be copied in 3 s, go at once. A fourth way was to choose blocks by the whole debt's victims, and evict those only as their blocks go. It copies least, but a lapse would leave colder values than it took.

## What it costs

A cache of 10 GiB, used in random order, which is the worst case. Slow is a round trip of 10 ms and 1 Gbit/s. All are single runs on a shared machine. The last column's machine had a load of over 100 on 32 cores, so it is not comparable with the others.

| Values, link | Seconds for 24 / 512 / 4,096 blocks, 0.6.0 | The trial | Now, under load |
|---|---|---|---|
| 16 KiB, quick | 0.4 / 1.3 / 0.8 | 0.3 / 1.4 / 5.7 | 0.3 / 3.9 / 8.1 |
| 16 KiB, slow | 0.6 / 0.7 / 1.1 | 1.3 / 17 / 33 | |
| 5 MB, quick | 0.3 / 0.2 / 0.3 | 0.2 / 0.3 / 0.9 | 0.2 / 0.5 / 0.7 |
| 5 MB, slow | 0.3 / 0.2 / 0.4 | 0.3 / 2.1 / 3.6 | |

In 0.6.0, 512 blocks cost a floor of small values 7 to 10%, and 4,096 cost it 79%. Now it loses nothing. **The promise of a share within 3 s is missed** for many small values, and on slow links. `tests/cache/test_open_evictions.py` shows that.

## Where the time goes, and what did not win it back

A profile of 2,048 blocks out of 2,560, with values of 16 KiB, took 3.3 s: 0.2 s until the request, 0.8 s to evict 262,000 values on the keeper's thread, and 2.2 s to copy 820 MB. While it copied, the device and the keeper each used most of a core, and the device spent a seventh of its time on the bytes themselves.

| Change | That claim |
|---|---|
| Store one part while the next is loaded | 3.1 and 3.3 s. This was the starting point |
| Join runs that touch, since a gap takes five values on average | 2.6 s. Kept |
| With that, two to four threads that each load and store ([the patch](one-order-of-victims/lanes.patch)) | 2.6 to 2.7 s. On the slow link, 128 blocks took 4.4 s and not 4.8. Dropped |

The wrong guess was that the copy waited for round trips. It seems bound by the device's work for each run. Left to try: loading a sparse block in one run, and keeping the free runs out of their trees while a large debt evicts, which is a third of that phase. Placing values by age would not help this case, since they are used in random order.

## Checks under load

The trial's load test left two results untraced: in one run 2.5% of the gets of values in use missed, and in another 31 deletes found nothing. Its flood can turn the cache over within a second, and it never set a missed value again. It was changed to ask, at each such event, whether any older value still stood. With no stalls there was no event. With the reader and the deleter held for 2 s now and then, there were 199 misses and 33 empty deletes, and no older value was left at any. So both are what a stalled user meets in a correct order. The trial's own runs kept no record that could confirm it.

A checker of recorded calls, on a full pool of 384 blocks, found no breach of the order in three seeds, with no faults or with gentle ones. It reported a few failed sets. The three that were looked at were each a `set_prefix` whose page another user deleted during the call, which it no longer counts. The seed with faults also showed two things that are not traced:

- Three values under a floor were lost as their host left, while another host and a device were being drained and a third's agent was killed.
- Fourteen gets of private values missed at once, with no fault on their way. The one that was shown came 0.13 s after its keeper's pause of 8 s, during a device's drain.
