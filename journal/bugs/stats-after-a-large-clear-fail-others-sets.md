# `stats()` after a large clear failed other processes' sets

- **Found by** a model that tested the cache. It is also in 0.5.0.
- **How it showed.** After a clear of 6 million values, one `stats()` made 118 to 358 sets of another process fail.
- **Cause.** To count exactly, the keeper collected every erased value at once, and served nobody for over a second.
- **Fix.** The answer waits until the usual collection, which goes a part at a time, has passed what was erased before the question. That can still outlast the asker's timeout.
- **What is left.** A keeper still collects all at once when a namespace that has values is opened with a capacity, and in drains. Neither has been seen to fail a set.
- **Test.** `test_stats_after_a_clear_keep_no_other_user_waiting`.
