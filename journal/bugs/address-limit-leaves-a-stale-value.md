# A process with little address space left the others an earlier value

- **Found by** a model that tested the clients.
- **How it showed.** Under `ulimit -v 1048576` a set and a delete returned, and another process still got the old values.
- **Cause.** Erasing needed the whole index mapped, which takes 1.4 GiB.
- **Fix.** Such a process maps only the buckets and the entries in use for each erase. If even that fails, it retires the index with a plain write. Refusing to open would have stopped programs that ran before, and would not have covered a forked child.
- **Cost.** A mapping for each erase in such a process. With under 32 MiB to spare, it costs the host its values.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_a_user_that_cannot_map_the_whole_index_leaves_no_earlier_value`.
- **Later: it no longer costs the values.** With 20 MiB to spare, one set lost all 1,000 of a host's. The process now maps the file's start and two windows, 192 KiB in all, and moves them over the buckets and entries. It never retires the index for lack of room.
  Refusing to open without 50 MiB was the first plan. But a process can run short later, or the index can grow, and its failed set would then leave the earlier value.
