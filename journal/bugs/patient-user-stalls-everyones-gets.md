# A user with a long timeout stalled the keeper

- **Found by** a model that tested the cache.
- **How it showed.** During an outage, other users' gets each waited their whole timeout, for 10 s.
- **Cause.** The keeper claimed on its only thread, for half of that user's timeout, and so published no silence.
- **Fix.** It waits 0.5 s, or longer for a while if claims have proved slower than that. A patient request then waits aside, and is tried again four times a second. At first it waited after any failed claim, so a banned host's sets took half of their timeout to fail.
- **Cost.** Such a set may end up to 0.5 s after the device is back.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_patient_set_waits_out_an_outage_and_holds_up_nobody`.
