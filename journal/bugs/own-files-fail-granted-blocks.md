# Tenure's own files made granted blocks unwritable

- **Found by** an independent test of the capacity.
- **How it showed.** A worker claimed the whole capacity of a device on a tmpfs of 1 GiB, and eight caches then opened there. Writes to granted blocks failed while the tmpfs had room.
- **Cause.** The part of a file system that is kept for other files was taken off twice: from the capacity, and again from what was free at each store. So the files for which it was kept could not use it.
- **Fix.** Without overcommit it comes off the capacity alone. The budget bounds stores, and they may take whatever is free. With overcommit nothing else bounds them, so they still stop short.
- **Not chosen.** Taking a block's memory when it is granted would hold against any other file, but would put that work on the claim, and make unwritten blocks cost memory. A larger kept part only moves the failure. Neither was built.
- **Cost.** If other files take more than the kept part and the slack, granted blocks can fill the file system. Offers and new agents then fail too, until blocks are released.
- **Test.** `test_other_files_may_use_the_part_that_is_kept_for_them` in `tests/device/test_granted_memory.py`.
