# A device that refused a keeper failed all of its shared sets

The independent check found this regression of `15a72107`. One device of two was still of 0.4.0, or its `cluster.toml` lacked the host's `share_cache`. None of 16 sets was stored, and nothing warned.

**Cause:** the keeper checked where it had listened only after it had chosen the room, and so chose the same room again. That commit's test had drained the other device, so failing was right there.

**Fix:** while some device refuses, the store confines new shared values to those at which the keeper has listened, and the keeper's log names the device. The check after the choice stays, so deletes do not depend on any of this.

- A claim favours those devices, and a block from elsewhere is released at once.
- If they are full, the oldest values on them are evicted.
- A cache that may not grow gives up its coldest blocks if they lie elsewhere, and claims others. If that brings none, it tries again only a quarter of a second later.

In the tester's scripts all 16 sets are now stored, for either cause and either device. Twelve sets into a full cache evict 26 MiB, and 24 with no device refusing.
Another host hit 8 to 11 of the 16 in single gets, since the other keys' hints belong on the refusing device. That is as when a device does not answer.

| What lost, by reasoning | Why |
|---|---|
| Treating the device as silent | Private values would lose it too, and its blocks would count towards no capacity |
| Confining values whenever the keeper has yet to listen somewhere | That is so for a moment after every fence and every new device, and sets would then evict beside free room |

## Two faults in that fix

The independent check found both. They cost cached values, and gave no wrong answer.

**A drain dropped all 40 shared values, though a third device would have taken them.** The copies went to the refusing device, and the shared values in a misplaced copy were evicted at once.
The copies now favour the first accepting device that is not being drained. A claim passes over its favourite while that seems full or slow, so a misplaced copy is made again for up to 5 s.
All 40 now stay. Only one accepting device is favoured: if it is full, a copy may still go to the refusing one though a fourth has room.

**A shared value too large for the accepting devices evicted all 64 private ones on the refusing device.** The store traded all the blocks that the value needed at once.
It now trades one at a time until the value could fit, and 2 values go. A cache at its capacity still trades for as long as the accepting devices grant blocks, since the store does not know their sizes.

## Two more, after a drain

**Fixed: a drain within 2 s of mending the refusing device dropped all 30 shared values.** The keeper asks a refusing device again only after 2 s, and a misplaced copy was made again only if some other device was known to accept.
It is now made again for 5 s in any case. So a drain whose only target goes on refusing takes 5 s longer.

**Open: shared sets go on failing after the only accepting device was drained and undrained.** By reading, the worker saw no room there during the drain, and `DeviceChoice::choose` passes over a cramped favourite without probing it. The refusing device grants every claim, so the count is not renewed.
The fix is to probe there. That is on the path of every worker's claims, and was found after the long runs, so it was left.
The expected failure is a worker's test on the simulated clock: on real processes, one slow answer from the refusing device could renew the count, and the test would pass by chance.
