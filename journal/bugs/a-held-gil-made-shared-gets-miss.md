# A get blamed the holder for its own thread's pause

**Found** by a model that tested 0.6.0. While another Python thread kept the GIL for 0.3 s, a batch of another host's small values missed up to 992 of them, in a healthy pool.

**Cause.** A call looks for signals between turns, which needs the GIL. After that pause it took one more turn, which reads 32 KiB, less than a letter. A part of a frame counted as progress only from the second look on, so the holder seemed silent.

**Fix.** The link's progress is noted before the turn, and compared after it.

**Test.** `test_a_get_does_not_blame_the_holder_for_its_own_threads_pause`, in `tests/cache/test_shared_cache_progress.py`. It depends on where the pause falls, and fails on 0.6.0 in about every second run.
