# Room for one run at a time

**Problem.** Among caches that only evict, a waiting run of 512 blocks was still refused after 25 s, in which the pool turned over 113 times. `extent add` made no room at all.
[An earlier attempt](bugs/starvation-left-open.md) freed the victims in the defragmenter's places, and failed: there were two places and room for one, and any claim could take what came free.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Move the claims that are in the way | Programs see block numbers and hand out permits |
| The guard refuses renewals in the place | A refused renewal stops all of that worker's renewals for a second |
| Every worker learns of the place from its figures | It changes their format, and a worker of 0.4.0, or one with old figures, spoils the place. Each stray claim costs a turnover |
| The waiter marks the place itself | Any host could then hide room beyond its quota, and marks are ignored when nothing else is free |
| Treat the run as a placed claim | Others would leave its size free twice over, and a placed claim changes device after 500 ms |
| **One word on the device, which the summaries obey** | Chosen. No search changes, and managers agree by a CAS |

The word hides the place's free blocks, and its holders are asked to free theirs and not renew them. Only then does the run count in the shares, so one that can have no place shrinks no cache.
The manager renews the word while the waiter's record is fresh, so a dead or paused waiter loses it within 0.7 s. A place that gains nothing for 2 s is left for another, and that time doubles.
An add stores its lack in the header, counts as one more worker of its host, and waits while the figures show that room is owed.

A reserve used to empty itself and rest for 2 s when a request to defragment named one of its blocks. It now gives up only those.

## Measured

Six Python processes insert 1 to 9 blocks at uneven rates over TCP, on 8 cores of a busy 32-core machine, and write no data. A seventh host waits for 512 contiguous blocks. Each row is one run.

| Pool, devices | Inserts | Victim | Waits, s | Others' p99 before, and during, µs |
|---|---|---|---|---|
| 16 GiB, 1 | `claim` | Random | 0.56, 0.70 | 574, 488 |
| 64 GiB, 4 | `claim` | Oldest | 1.54, 1.73, 1.60 | 1,261, 1,435 |
| 64 GiB, 4 | `take` | Oldest | 0.42, 0.39, 0.42 | 220, 267 |
| 64 GiB, 4 | `take` | Random | 1.39, 2.03, 1.73 | 230, 234 |
| 512 GiB, 4 | `take` | Random | **7.24, 8.72** | 30, 33 |
| 512 GiB, 4 | `take`, and a listener | Random | 0.09, 0.03, 0.07 | 49, 54 |

No insert was refused. In the first row a third run would have been above the waiter's share, and was refused after its 15 s, which count as "during".

**The aim of 3 s is missed where caches turn over slowly and do not listen.** Only `evict` chooses victims, so the place is empty when its last claim has had its turn.
With random victims and 100 claims in the place, that takes about five turnovers, wherever the place is. On paper, emptying eight places at once saves only a fifth.

## A spare place

So in a pool of 256 GiB or more, of which such caches hold over half, the managers keep one segment cleared for nobody. It is the same word, with a party that never claims, and its free blocks count in no share.
It is usually taken while the pool first fills, and then costs no eviction. A run of up to 512 blocks gets it by one CAS of the party. For a longer one it is given up.

| 512 GiB, 4 devices, `take`, random victims | Waits, s |
|---|---|
| The first run | 0.07, 0.07 |
| A second, at once | **7.50, 5.91** |
| A third, 15 s later | 0.03, 0.03 |

**The aim is met for a run that comes alone, and still missed for one that follows it closely,** or is longer, or in a smaller pool that turns over slowly.
The price is 1 GiB that lies idle, at most 0.4% of the pool, until those caches have been idle for 2 s. The others' p99 was not measured again.
