# A drain that had been called off said that its host was drained

- **Found by** a model that tested the command's wait for the cache's counts. That wait had caused it.
- **How it showed.** `host drain` exited with 0, though `quota` had let the host claim again.
- **Cause.** Only the wait for the blocks looked whether the drain still stood.
- **Fix.** Both waits take the same look.
- **Test.** `test_a_drain_that_is_called_off_before_its_cache_has_counted_fails`, which also shows that the command waits for the counts.
