# An old count made an insert seem hopeless

- **Found by** a model that tested the recorded histories.
- **How it showed.** With 100 blocks free and 12 held, `claim(105, evict=)` was refused and never called `evict`.
- **Cause.** The worker went by its last count, 3 s old.
- **Fix.** Only facts from since the call began make a claim hopeless. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_an_old_count_makes_no_claim_hopeless`.
