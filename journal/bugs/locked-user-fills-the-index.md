# A user with `mlockall` made the index take 1.4 GiB for good

- **Found by** a model that tested the clients.
- **How it showed.** The empty index kept that size after the user had ended.
- **Cause.** Locking a mapping faults in every hole of a sparse file.
- **Fix.** The index is mapped without access, unlocked, and only then opened up. A later `MCL_CURRENT` cannot be kept out in that way, so the keeper also punches out the tables' unused parts whenever the file has grown.
- **Cost.** After such a late lock the file is still full for a moment.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_a_user_that_locks_its_memory_does_not_fill_the_index` and the next.
