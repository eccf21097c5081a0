# A plug-in that was made before a fork ran no job in the child

- **Found by** a model that read the cache's fixes.
- **How it showed.** The child's batch never completed. With 0.3.0 it did, if the parent had submitted nothing.
- **Cause.** [The threads now start in the constructor](plugins-at-a-thread-limit-write-late.md), and a child has none of them.
- **Fix.** A child starts its own with its first submit.
- **Cost.** None.
- **Test.** `tests/cache/test_plugins.py`, `test_a_connector_that_was_made_before_a_fork_works_in_the_child`.
