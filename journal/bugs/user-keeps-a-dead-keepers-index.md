# A user kept a dead keeper's index for good

- **Found by** a model that followed other reports' leads.
- **How it showed.** Its sets failed, and its deletes said True while others still got the value.
- **Cause.** It dropped an index only on losing a keeper that had answered it once.
- **Fix.** [The check of the index's path](removed-cache-files-give-stale-values.md) decides that now.
- **Cost.** No more than that check.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_a_user_that_never_had_an_answer_follows_the_next_keeper`.
