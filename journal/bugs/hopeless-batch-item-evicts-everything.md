# A batch emptied the cache for an item that could not fit beside the others

- **Found by** a model that tested the earlier reports.
- **How it showed.** `claim_many([4, 1022], evict=)` ended every claim of a pool of 1,024, and granted 4 blocks.
- **Cause.** Later rounds counted the call's own grants as victims to come.
- **Fix.** Each item is judged beside those before it, and beside what the call has been granted. [One rule for evicting](../one-rule-for-evicting.md) has the design, its cost and the wrong guesses.
- **Test.** `tests/python/test_evict_rule.py`, `test_a_batch_evicts_nothing_for_an_item_that_cannot_fit_beside_the_others`.
