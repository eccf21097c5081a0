# `tenure down` failed if a keeper removed its index at the same moment

- **Found by** a model that ran the cache's tests under ThreadSanitizer.
- **How it showed.** `down` exited with 1, saying "cannot remove all", and left part of the run folder.
- **Cause.** `down` ends a keeper by removing its socket, and the keeper then removes its index. Removing a folder fails if a file goes between its listing and its removal.
- **Fix.** It tries again while the folder changes under it.
- **Cost.** None.
- **Test.** `tests/cache/test_cache.py`, `test_down_succeeds_while_a_keeper_removes_its_own_files`. Without the fix it fails in about three runs of four.
