# Victims that `release_blocks` had emptied got an insert refused

- **Found by** a model that tested the clients.
- **How it showed.** `claim(64, evict=)` was refused after 42 empty victims, with 8,192 blocks left to give.
- **Cause.** They counted at their first size, against a limit on each round's victims.
- **Fix.** The limit is gone, and the lack is reckoned anew from the blocks that really came. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_emptied_victims_count_for_nothing`.
