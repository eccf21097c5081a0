# A lone cache at its quota was asked for a block

- **Found by** a model that mended the cache.
- **How it showed.** With no rival, a keeper at its quota of 128 blocks gave one back every 2 s or so, and lost its values.
- **Cause.** A worker counts a block as held from before its claim is sent. A record that was made meanwhile said 129, so the share bound the worker, and its next refused claim looked like a debt.
- **Fix.** A host is above its quota only if the devices' counts say so too.
- **Cost.** None.
- **Test.** `AClaimThatTheQuotaIsAboutToRefuseIsNoDebt` in `src/daemons/manager/water_level_test.cc`.
