# A short stall of one device got an insert refused

- **Found by** a model that tested evicting, quotas and refusals.
- **How it showed.** With one of two devices paused for 0.2 s, an insert ended three claims and was refused after 0.03 s. The long history's failures of `evicting-inserts-are-granted` had victims on a late device too.
- **Cause.** The third late victim counted as the end of all victims.
- **Fix.** The insert waits up to 500 ms for that device, and then goes on. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_a_short_stall_refuses_no_insert`.
