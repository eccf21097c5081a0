# A full cache evicted just after a device was added

- **Found by** a model that tested 0.5.0.
- **How it showed.** 32 sets evicted 32 values, with 1 GiB free.
- **Cause.** The keeper read the pool's size only four times a second, and refused by that.
- **Fix.** It reads it for each batch, which takes the worker's lock once more.
- **Test.** `test_a_full_cache_evicts_nothing_once_its_keeper_has_a_new_device`. It meets the old bug only by chance. Its first form failed now and then, since a keeper need not dial a device until it claims there.
