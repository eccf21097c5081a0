# On two devices, a large insert evicted and was refused

- **Found by** a model that tested the clients.
- **How it showed.** `claim(400, evict=)` ended 614 claims and was refused, with thousands left.
- **Cause.** The lack was reckoned over the whole pool, though a claim lies on one device.
- **Fix.** It is reckoned on one device. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_a_large_insert_gathers_its_room_on_one_device`.
