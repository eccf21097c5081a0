# A raw store failed at once while its device restarted

**Found by** a model that tested the device.

**How it showed.** With the device away for 0.5 s, `store` was `Unavailable` after 1 ms, though nothing had been sent. So was a store by permit.

**Cause.** No such store was ever sent twice, for fear of overwriting a later holder's data, and a failed dial counted as a first sending.

**Fix.** A store is sent again if it never left, if it carries a permit's word, or if its blocks are the worker's own, which [now stay until it is over](late-raw-store-overwrites-the-next-claim.md). It costs nothing.

**What remains.** A raw store to a sibling's block still fails if the link breaks while it is on its way. Sending that again would not be safe.

**Tests.** `LateStore.IsSentAgainOverANewLinkWhileItsCallLasts` and `LateStore.ToABlockThatIsNotItsOwnIsSentAgainOnlyIfItNeverLeft`.
