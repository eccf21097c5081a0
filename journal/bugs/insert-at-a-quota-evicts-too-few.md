# At a quota, a large insert evicted too little and was refused

- **Found by** a model that tested the clients.
- **How it showed.** `claim(100, evict=)` ended 14 of 1,020 claims and was refused.
- **Cause.** Each of 16 rounds assumed that one block was lacking.
- **Fix.** The lack follows from the quota and the holdings that the devices show. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_a_quota_costs_the_victims_that_it_must_and_no_more`.
