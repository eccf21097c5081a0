# A shared set that reached no device kept the earlier value

**Found** by a model that reviewed 0.6.0. A set failed while the only device was down, and the earlier value hit once it was back.

**Cause.** A shared set first borrows lines to the devices, and gave up there. Only the step after that erased earlier values.

**Fix.** It erases them for every key that it did not get to. A copy with the same bytes stays, as after any failed shared set.

**Test.** `test_a_shared_set_that_reaches_no_device_erases_the_earlier_value`, in `tests/cache/test_shared_cache_progress.py`.
