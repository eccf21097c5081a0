# One long key of LMCache fails its whole batch

- **Found by** a model that listed what Tenure assumes of outside things.
- **How it showed.** A key of over 1,024 bytes failed every key beside it.
- **Cause.** LMCache's keys hold tags of any length.
- **Fix.** Such a key is replaced by its SHA-256, after a byte that begins no text. Shorter keys stay as they are, so stored values still hit.
- **Cost.** None.
- **Test.** `tests/cache/test_plugins.py`, `test_lmcache_takes_keys_of_any_length`.
