# A claim above the quota evicted the whole cache

- **Found by** a model that tested the clients.
- **How it showed.** `claim(2000, evict=)` under a quota of 1,024 ended all 14 claims and was refused.
- **Cause.** The library never read the quota, and took each refusal to mean that one block was lacking.
- **Fix.** The quota is read before the first victim. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_a_quota_costs_the_victims_that_it_must_and_no_more`.
