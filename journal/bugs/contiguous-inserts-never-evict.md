# A cache of runs stopped evicting once a few stray blocks were free

- **Found by** a model that tested the clients.
- **How it showed.** Every insert was `fragmented`, and `evict` was never called.
- **Cause.** Enough free blocks meant no lack, whether or not they were adjacent.
- **Fix.** A run lacks victims until free blocks and victims make one. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_a_run_evicts_only_if_that_can_make_one`.
