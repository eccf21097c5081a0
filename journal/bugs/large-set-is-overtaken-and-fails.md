# A large set that waited for room was overtaken until it failed

- **Found by** a model that tested the clients.
- **How it showed.** In a cache of 512 MiB, beside four processes that stored batches of 128 MiB, 12 of 12 sets of 160 MiB failed.
- **Cause.** Later batches took whatever room came free. Once no earlier writer was left, the set was not told to ask again.
- **Fix.** While a set waits and some writer runs, later ones may reserve only half of what it would leave over. It asks again as long as any writer runs. A strict queue would have let one slow writer and one large set hold up every small one.
- **Cost.** Beside such a set, batches are reserved in smaller parts, and may wait.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_later_sets_leave_a_waiting_one_its_room_and_use_what_is_left`.
