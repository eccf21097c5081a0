# A waiting user took the keeper's slot in a restart

- **Found by** a model that tested the cache.
- **How it showed.** With all 32 slots in use, no keeper could start again, and every user missed.
- **Cause.** A user took its slot before it had a keeper, and kept it.
- **Fix.** It takes one only while it is connected to a keeper, and gives it back if that keeper went meanwhile.
- **Cost.** With neither agent nor keeper running, opening waits 10 s instead of 3. A worker that is no cache user can still take the last slot.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_user_takes_no_slot_until_the_keeper_has_one`.
