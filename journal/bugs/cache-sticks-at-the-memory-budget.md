# At the memory budget, a cache's writes failed for good

- **Found by** a model that recorded histories.
- **How it showed.** One worker claims with `evict=`, writes 256 KiB, and drops a claim whose write fails. At the budget 99.8% of its writes failed on two devices, half of them on one, and `evict` was hardly called.
- **Causes.**
  1. The share was what the worker held, including the claim whose write had failed. Dropping that paid for the next.
  2. A cache just below the budget had no share, since all that it wanted fitted. No device refuses a claim for memory, so it ran into the budget again.
  3. Once writes had failed on every device, each victim was freed where it lay, and each new claim went to the worker's usual device.
- **Fix.** While writes fail, shares aim 4% of the yielding blocks below the budget. A pressed worker that evicts always has a share while memory is short. A worker moves off a device only while the figures show memory on another that it has not yet used, and otherwise renews in place.
- **Cost.** A cache at the budget is about 4% smaller. A worker's record has a new flag.
- **Wrong guess.** That the capacity could be reckoned from the workers' records alone. They are older than the device's count of bytes, so a cache swung between 165 and 200 claims.
- **What remains.** Memory is [shared in blocks](memory-is-shared-by-block-counts.md). Where a share does not help, the worker [evicts by itself](only-shares-made-room-in-memory.md).
- **Tests.** `AtTheBudget` in `src/daemons/manager/water_level_test.cc`, and `test_a_cache_that_drops_failed_writes_goes_on_storing` in `tests/device/test_memory_budget.py`. Each rule of the fix was taken out in turn, and each time one of the former failed. On one device the latter passed between two bursts of failures, so it now also counts the next 1,000 stores, of which 0.3.0 fails over half.
