# A cache never met a release by size on two devices

- **Found by** a model that tested the cache.
- **How it showed.** The keeper gave its coldest blocks, and the command waited out its time.
- **Cause.** That of [a release that failed though it was met](release-by-size-fails-though-met.md).
- **Fix.** The same.
- **Cost.** The same.
- **Test.** The same.
