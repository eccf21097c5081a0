# vLLM was told that a key had loaded when one of its two chunks had not

- **Found by** a model that read the cache's fixes.
- **How it showed.** A job names a key twice, and the value is evicted between the two loads. `successful_keys` then listed it. This was shown with a stand-in for the cache only.
- **Cause.** Outcomes are by chunk, and that list is by key.
- **Fix.** A key with any failed chunk is left out.
- **Cost.** None.
- **Test.** `tests/cache/test_plugins.py`, `test_vllm_calls_no_key_loaded_if_one_of_its_chunks_was_not`.
