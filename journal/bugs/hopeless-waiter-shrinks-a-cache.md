# A hopeless waiting claim cost a cache a quarter of its blocks

- **Found by** a model that tested evicting, quotas and refusals.
- **How it showed.** When the cache gave up 300 blocks for one claim, it lost 2,000 more for one that no device could grant.
- **Cause.** The managers added a device's free blocks to an older count of those that could be given back, so blocks that had just been freed counted twice.
- **Fix.** The sum is capped by the size of the device less its firm blocks.
- **Cost.** None.
- **Test.** `src/daemons/manager/water_level_test.cc`, `BlocksThatWereJustFreedDoNotMakeAHopelessClaimFit`.
