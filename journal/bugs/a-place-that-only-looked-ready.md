# A place that only looked ready

**Found by** CI, and traced by a model. In `test_a_large_pool_keeps_a_run_ready_for_when_its_cache_would_be_too_slow` the run was refused as `fragmented` after its 30 s.
It came again in 1 of 120 runs on two cores, with the free blocks printed.

**Cause.** The test took the place for ready once 512 blocks were free. In that run they were 0 to 452 and 59 elsewhere: one claim of 64 blocks reached into the place,
and its turn had come just before the manager's request. The cache holds multiples of 64, so the count is 512 as soon as 449 blocks of the place are free.
The test then stopped the turnover, and its `evict` never gave that claim.

**The product cannot grant that run.** No 512 adjacent blocks are free, nothing is ever taken from a holder, and the only claim that `evict` gives lies elsewhere.
Nor can the place be ready sooner: this pool fills in less than one of the managers' rounds, and a place that was kept before any cache showed would refuse claims in an idle pool.

**Fix.** The test also demands that the cache has left a whole segment. Its limits, its load and its other conditions are as they were.

**Wrong guess.** That a stall had lost the place. In 60 of those runs the manager or the device was paused for 0.5 to 1.5 s once it was ready, and each run was granted.

## Caches that evict and do not listen

The same holds for `test_a_waiting_run_need_not_wait_for_a_cache_to_turn_over`, which stays an expected failure. The library can only call `evict` more often, and not say what it should give.
That cache has 128 claims in each of 16 places, in random order, so the first place is empty after about 97% of them. The run would be granted at the price of the whole cache, which is the worse bug.
