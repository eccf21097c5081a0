# The SGLang plug-in takes unrelated prompts of one full batch for one prompt

- **Found by** a model that tested the cache's fixes.
- **How it showed.** Of 200 prompts of exactly 128 pages, a cache for eight kept the first seven and the last. A store slowed from 2 ms to 126 ms. The fix for prompts that lost their head first brought this in. It stays, since that bug hit every long prompt, and one call of another length ends this one.
- **Cause.** `_in_prompt` carries its guess on for as long as calls are full.
- **Fix.** Open, and not tried: it was found too late to test a fix. Bound the guess by time and length, or order an operation's batches without refreshing the earlier ones.
- **Cost.** None yet.
- **Test.** `test_sglang_keeps_the_latest_of_unrelated_prompts_of_one_full_batch`, which is expected to fail.
