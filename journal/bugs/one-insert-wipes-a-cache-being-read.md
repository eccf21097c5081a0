# One insert evicted a whole cache that another thread was reading

- **Found by** a model that tested the clients.
- **How it showed.** During a `read_many`, one `claim(64, evict=)` ended all 32 claims and was refused.
- **Cause.** A victim with an access under way counted nowhere until that ended, so the lack never fell.
- **Fix.** Such victims count, and the claim waits for them. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_victims_that_are_being_read_count`.
