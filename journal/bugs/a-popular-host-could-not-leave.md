# One popular key stopped a leave

**Found** by a model that tested 0.6.0 on separate machines. With 2,600 gets a second of one value across 5 ms, `cache leave` failed after 30 s, and the values were lost.

**Cause.** `Lines::wait` returned only when no request with a handler was open. A keeper adds one for each answer, also while it waits, so it never finished a census or published a hint.

**Fix.** A wait is only for what was sent before it began. The tester's trial left out the answers' handlers by their owner, but the mailroom's letters would have held it up in the same way.

**Test.** `test_a_host_whose_value_is_always_being_asked_for_can_leave`, in `tests/cache/test_shared_cache_progress.py`.
