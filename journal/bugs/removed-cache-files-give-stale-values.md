# After the cache's files were removed, earlier users got stale values

- **Found by** a model that tested the cache.
- **How it showed.** A new user started a second keeper and set a key. The others got the old value for as long as the old keeper was paused.
- **Cause.** Only the old keeper could retire an index that had lost its name.
- **Fix.** A user checks that the path still names its index before each look-up, and after each set or delete. Admitting only one keeper would not have been enough, since a failed set must hide the earlier value too. A keeper whose lock file is gone no longer makes a new index, which would have retired its successor's.
- **Cost.** One `stat` for each call, and for each key of `exists_many`, `touch_many` and Python's `get_many`: about 1 µs.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_an_index_whose_file_was_removed_serves_nothing`.
