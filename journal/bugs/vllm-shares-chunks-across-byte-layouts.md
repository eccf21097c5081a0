# vLLM servers with different byte orders shared chunks

- **Found by** a model that tested the cache.
- **How it showed.** A server with the V2 model runner, or with another KV layout, loaded the chunk of one with V1. The sizes agree, so nothing failed.
- **Cause.** The key held what vLLM's `FileMapper` gives by default, which names neither.
- **Fix.** The key also names the layouts in vLLM's config, the blocks in a chunk, `is_parallelism_agnostic`, `VLLM_USE_V2_MODEL_RUNNER` and vLLM's version. The last two are there because the flag is false under both runners for MLA and hybrid models. Where the config has no `kv_cache_layout`, the plug-in refuses to start until it is told. The look-up in the namespaces of 0.2.0 is gone, since those keys are as weak.
- **Cost.** Chunks that earlier versions stored miss, and so do those of another version of vLLM. A runner that vLLM picks for such a model because of some other option is not visible to a tier: use another `namespace` then. No vLLM was run.
- **Test.** `tests/cache/test_plugins.py`, `test_vllm_shares_no_chunk_between_byte_orders` and the next.
