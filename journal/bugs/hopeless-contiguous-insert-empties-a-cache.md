# A run that could never be made evicted the whole cache

- **Found by** a model that tested the leads that others had left.
- **How it showed.** Over claims that alternated with another host's, one insert ended 125 of 128 and was `fragmented`.
- **Cause.** Whether a claim could have room was judged by counts alone.
- **Fix.** The table is read for runs of free and own blocks first. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_a_run_evicts_only_if_that_can_make_one`.
