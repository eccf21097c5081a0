# A newcomer that released a large claim when refused never grew

- **Found by** a model that tried to show a suspected bug: that beside a holder of small claims, the crumbs on many devices come out of a newcomer's share.
- **How it showed.** An idle listener holds all of 4,096 blocks, and gives back at random. A newcomer releases its oldest claim whenever it is refused. It stayed far below its share of 2,048, against promise 12.
- **Cause.** Retries of a claim of over 16 blocks counted once in a worker's want, while its releases all counted against that. So it wanted nothing. Nor was its claim placed, since its own release let the retry succeed within 50 ms.
  The holder freed one claim's room, spread over the devices, and there it ended.
- **Fix.** Retries count up to twice what the program has released since its last record, as those of small claims do. One that releases nothing counts once, as before.
- **First try.** The retry was counted when it was granted. One case stayed at 40 blocks, probably because a claim that is wholly renewed is no grant to the demand.
- **Test.** `FairShares.ANewcomerThatReleasesALargeClaimWhenRefusedGetsItsDueBesideSmallClaims`.

The newcomer's blocks after 10 s on the simulated clock, before and after:

| Devices | Claims of 20 | 40 | 60 | 120 |
|---|---|---|---|---|
| 1 | 2,040, 2,040 | 2,040, 2,040 | 2,040, 2,040 | 2,040, 2,040 |
| 2 | 40, 2,040 | 2,000, 2,000 | 1,980, 1,980 | 120, 1,920 |
| 4 | 2,020, 2,020 | 200, 1,960 | 120, 1,980 | 120, 1,920 |
| 16 | 20, 1,940 | 40, 1,880 | 0, 1,800 | 0, 1,320 |

What the last figure lacks is crumbs. They are less than one claim for each device, which is what [the promise](../../docs/contributors/room.md#what-is-promised) allows.
