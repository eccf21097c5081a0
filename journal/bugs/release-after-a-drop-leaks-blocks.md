# A release behind a drop was answered too early, and could leak

**Found by** a model that reviewed the worker and the library.

**How it showed.** A worker dropped a claim of 4,096 blocks and at once released one of 1,000. `release()` returned `True` while the blocks were still
owned. If the link then broke, nothing ever released them.

**Cause.** Dropped blocks ride with the next request, by a hook that the channel runs before it queues one. When that request was the outbox's own, the
hook entered `Outbox::fill_window` a second time, and the later batch went on the wire first. Replies were matched to blocks by count alone, so the dropped
blocks' reply settled the released ones. Nothing showed unless the two needed separate requests.

**Fix.** The outbox takes the hook away before it sends, and adds the held blocks to its batch itself. The hook also no longer answers calls of a lost session from
inside another sender's request. Each batch carries its position, and a reply that is not for the oldest batch has all of them sent again.

**Cost.** None.

**Test.** `LettingGo.AReleaseBehindADropIsAnsweredOnlyWhenItsOwnBlocksAreFree`.
