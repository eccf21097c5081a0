# A vLLM load that named one key twice filled one chunk

- **Found by** a model that checked earlier reports.
- **How it showed.** The job succeeded, and the other chunk kept its earlier bytes. With a miss as well, `get_finished_jobs` raised.
- **Cause.** The job's chunks went into a dictionary by key.
- **Fix.** They stay in lists.
- **Cost.** None.
- **Test.** `tests/cache/test_plugins.py`, `test_vllm_fills_every_chunk_of_a_load_that_repeats_a_key`.
