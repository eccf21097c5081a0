# Each thread of a cache paid the whole debt

- **Found by** a model that tested the recorded histories.
- **How it showed.** Four threads inserted into a full pool of 4,096 blocks. When another host claimed 1,500, or the quota fell to 2,600, the cache fell to 4 blocks. Takes did the same, and so did 0.3.0.
- **Cause.** Each call learned the worker's whole debt, and then ended that many blocks of victims outside the lock, whatever other threads ended meanwhile.
- **Fix.** The stock counts all victims' blocks. A call stops once the worker as a whole has ended what was lacking, and an insert then reckons again. A take still pays for its own blocks.
- **Cost.** One counter, under a lock that each drop already takes. Asking again after each victim would have cost a run a new look at all of them each time.
- **Test.** `tests/room/test_evicting.py`, `test_a_cache_pays_a_debt_once_however_many_threads_insert`.
