# Refused inserts emptied a cache on a draining device

- **Found by** a model that tested the leads that others had left.
- **How it showed.** With the other device full, 50 inserts ended all 128 claims, and all were refused.
- **Cause.** Blocks on a draining device counted as room that victims would give.
- **Fix.** They do not. A take had the same mistake, and asks for no victim unless the worker has blocks on a device that grants. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_a_cache_on_a_draining_device_is_not_evicted_in_vain`.
