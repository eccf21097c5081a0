# A raw store failed at once while its device restarted

**Found by** a model that tested the device.

**How it showed.** With the device away for 0.5 s, `store` was `Unavailable` after 1 ms, though nothing had been sent. So was a store by permit.

**Cause.** No such store was ever sent twice, for fear of overwriting a later holder's data, and a failed dial counted as a first sending.

**Fix.** Such a store [can no longer land in a later claim](late-raw-store-overwrites-the-next-claim.md), so it is sent again as every other access is. A first fix told "never sent" from
"unanswered", and was no longer needed once that held for a sibling's blocks too.

**Tests.** `LateStore.IsSentAgainOverANewLinkWhileItsCallLasts` and `StoreToASibling.OutlastsAnOutageAndABrokenLink`.
