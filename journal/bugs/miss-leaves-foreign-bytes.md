# A get that misses leaves another namespace's bytes in the buffer

- **Found by** a model that tried slabs for the cache.
- **How it showed.** With paused readers, 59 to 83 misses in 15 s left bytes of another namespace. So did a miss after a device's restore, and a hit on a shorter value.
- **Cause.** A get loads straight into its caller's buffer, and only then learns whether the place was still the value's.
- **Fix.** It zeroes what it loaded and did not accept. [The alternative](../foreign-bytes.md) was never to reuse a place that has readers.
- **Cost.** One pass over the buffer, after a load that failed.
- **Test.** `tests/cache/test_cache_buffers.py`, and the last test of `tests/cache/test_cache_restores.py`.
