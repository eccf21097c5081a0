# On an earlier vLLM the tier starts, and stores nothing

- **Found by** a model that listed what Tenure assumes of outside things.
- **How it showed.** Every job failed with an `AttributeError`.
- **Cause.** A job's `chunk_ids` were `block_ids` until vLLM's pull request 52615. The plug-ins must catch every error of a transfer, so a missing name only shows in the log.
- **Fix.** The tier reads either name, no longer needs `is_promotion`, and refuses to start if vLLM's class of jobs lacks a field. Likewise the SGLang backend refuses a main pool with no `get_page_buffer_meta`. LMCache's connector imports nothing of LMCache.
- **Cost.** None. It was checked with stand-ins only.
- **Test.** `tests/cache/test_plugins.py`, `test_vllm_reads_jobs_from_before_the_rename_and_refuses_those_it_could_not` and the one before.
