# A user out of descriptors left stale values

- **Found by** a model that tested the cache.
- **How it showed.** After the keeper's restart, its set and delete left both earlier values. A warning could also raise `OSError`.
- **Cause.** It dropped a mapping that was still good, and could not open the file again. `logging` was imported only for the first warning.
- **Fix.** It keeps a mapping for as long as the path names that file. If there is a new index and no descriptor is free, a thread with an empty table of descriptors of its own maps it. Truncating the file needs no descriptor either, but would empty everyone's cache. Opening a cache imports `logging`.
- **Cost.** None. A process that can have neither a descriptor nor a thread still clears its namespace later.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_a_user_out_of_descriptors_leaves_no_earlier_value`.
