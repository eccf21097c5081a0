# The hit ratio is 100% under every plug-in

- **Found by** a model that tested the reports.
- **How it showed.** 10 of 100 chunks hit, and the metrics had no miss.
- **Cause.** Only gets were counted, and the stacks get only what a lookup has found.
- **Fix.** `Cache.count_misses`, which each plug-in calls for what its stack cannot use. Counting every `touch` that misses would be wrong, since the plug-ins also touch to order a prompt and to skip a store. vLLM repeats a lookup at every step and stops at the first miss, so a prompt of 100 chunks, half cached, would show 98%. There a chunk counts once, at its lookup or else at its store.
- **Cost.** The vLLM tier remembers up to 65,536 keys. Under SGLang, pages beyond the first batch that misses are still not counted.
- **Test.** `tests/cache/test_plugins.py`, `test_lmcache_counts_each_chunk_of_a_lookup_once` and the next two.
