# "Passed on" counts values that an heir has lost by a fence (open)

- **Found by** a model.
- **How it shows.** An heir takes one of two values, and is fenced while the drain waits for another heir. The drain reports two as passed on, and one is left.
- **Cause.** At the end, an heir [reports its losses](passed-on-counted-evicted-values.md). `Heir::count_evicted` gives no more than its evictions, so that deleted values do not count. What a fence takes is no eviction.
- **No fix was tried.** Only the count is wrong: a fence costs a host its cached values in any case.
- **Test.** The expected failure is `test_a_value_that_its_heir_loses_by_a_fence_does_not_count_as_passed_on`.
