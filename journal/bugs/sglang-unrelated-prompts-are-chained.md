# The SGLang plug-in takes unrelated prompts of one full batch for one prompt

- **Found by** a model that tested the cache's fixes.
- **How it showed.** Of 200 prompts of exactly 128 pages, a cache for eight kept the first seven and the last. A store slowed from 2 ms to 126 ms. The fix for prompts that lost their head first brought this in. It stays, since that bug hit every long prompt, and one call of another length ends this one.
- **Cause.** `_in_prompt` carries its guess on for as long as calls are full.
- **Fix.** SGLang gives every batch of one transfer the same list object as its prefix, which ties them together at any length. Without that sign the guess ends after four batches. A bound by time would not hold under load, when transfers follow each other at once. Host indices say nothing either, since successive allocations are adjacent.
- **Cost.** Up to four unrelated prompts are still evicted in the reverse of their order. A lookup of over 512 pages from the root leaves its head older than its tail until the load that follows.
- **Test.** `tests/cache/test_plugins.py`, `test_sglang_keeps_the_latest_of_unrelated_prompts_of_one_full_batch` and the next.
