# An SGLang prompt that starts at the root was evicted from its head

- **Found by** a model that tested the cache.
- **How it showed.** After 128 of 384 pages were evicted, a lookup found none.
- **Cause.** SGLang extends `prefix_keys` from batch to batch only if they were not empty.
- **Fix.** A call without a prefix continues the thread's last call, if that was a full batch of the same kind and pool.
- **Cost.** After a prompt of exactly a multiple of 128 pages, the next is taken for its tail. That changes only the order of eviction.
- **Test.** `tests/cache/test_plugins.py`, `test_sglang_loses_the_tail_first_of_a_prompt_whose_batches_name_no_prefix`.
