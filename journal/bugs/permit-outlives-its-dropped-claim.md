# A permit outlived its dropped claim

**Found by** a model that followed the other models' leads.

**How it showed.** Straight after a claim was dropped, 50 of 50 stores through its permit were acknowledged, in its own worker and in a sibling.

**Cause.** A drop is released in the background, some milliseconds later, and until then the device still has the permit's word.

**Fix.** An access by permit looks for its block among those that its own worker has let go. If it is there, the releases leave at once, and the access is `NotOwner` when they have been answered. So once any worker has seen the permit fail,
it fails for all.

**Cost.** An access through one of the worker's own permits scans its unanswered releases.

**What remained in 0.4.0.** Until the release or renewal has reached the device, a sibling's access still succeeds. So may the worker's own, while the block's renewal or an earlier access is under way. It reaches only the dropped claim's bytes, which are then blanked.
Shutting a sibling out takes a round trip, and a drop must not wait for one: it runs in destructors, and during outages. `release()` does wait.
Sending the release sooner only narrows the gap: the sibling has its own connection, so its store can overtake any message that the drop has not seen answered. Only memory that the host's workers share could tell it in time,
and [the attempt at that](take-reads-an-earlier-raw-store.md) refused all 50 stores, but failed after a restart of the agent and kept some programs from connecting.

**The second fix.** A drop [marks its permits in a file](../raw-stores-and-permits.md#dropped-permits) that the host's workers share, and each access by permit looks there first.

**Tests.** `LettingGo.ADroppedClaimsPermitFailsAndItsBlockIsFreeByThen`, `Library.ADroppedClaimsPermitFailsInASibling` and `test_raw_stores.py`.

**A release that timed out had the same gap,** since only a drop wrote to the file, and it passed over a claim that had been let go. Now every release does, of a whole claim or of some blocks. It costs one write, and only for a claim that has issued a permit.
