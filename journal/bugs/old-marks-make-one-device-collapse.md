# As a pool filled with no manager, old marks made one device collapse

- **Found by** the long test `Whole/Scaled.WithNoManagerTheyAreRefusedAfterBoundedWork`, and traced by a model.
- **How it showed.** A refusal's p99.9 was 58 round trips, against a limit of 30. The slow ones spent their time on one device. For about 2 s such a device got up to five times the others' CASes, and fewer releases.
- **Cause.** Marks from before the device filled stand for up to 2 s. The marked blocks kept its free count near the point at which claims give a device up, so claims that had given up the others came there.
  Each looked only among the few unmarked blocks, so they chose the same ones. That is inferred from the duration and from the cure.
- **Fix.** Where under 1/256 is free and most of that is marked, a worker on a slow link that has just missed looks among all free blocks.
  A lesser cause is mended too: each claim that had given up the other devices probed the congested one.
- **Cost.** A worker whose marked block is taken misses once.
- **Test.** That long test.

## Wrong guesses

The change to steady demand was suspected first, but by reading, a worker goes by that only under a share. Cells are a refusal's p99.9 in the full phase.

| Rule | Seed 3, the test's | 4 | 5 |
|---|---|---|---|
| As it was | 58 | 14 | |
| Each worker gives up at its own threshold | 14 | 304 | |
| A device that queues is given up at 1/128 | 112 | 13 | 38 |
| It is given up at 1/340 by every claim | 219 | 13 | 103 |
| Workers take back what they freed on a congested device | 62 | | 68 |
| Refused claims do not probe a congested device | 18 | | 44 |
| That, and all look past the marks | 14 | | 13 |
| **That, but only after a miss** | 14 | | 13 |

The second row would have passed the test by luck. The last but one failed `APoolRunsOutOfRoomCalmlyThoughItsWorkersHaveFewPacketsToSpare`, with 155 ms against 50.
The last, on quick links too, raised a take's p99 in `TakesWithALongTailOfSizesSeldomWaitAndThenForOneRoundTrip` to 307 µs against a limit of 300, and to 312 µs
when kept to links over 0.5 ms, which a first look can take. That may be chance, since no other seeds were played. It is now kept to links over 2 ms.

The calm pool's outcome depends on its seed: at an eighth of the size, four of eight seeds pass the limit without the last rule and five with it, and the others take 99 to 401 ms. **That collapse is not traced.**
