# After SGLang updated its weights in place, the backend served the old weights' KV

- **Found by** a model that read SGLang's source, [beside vLLM's like bug](vllm-served-the-old-weights-kv.md).
- **Cause.** An update ends with a flush, which resets the cache controller and calls nothing of the backend.
- **Fix.** The backend finds its controller among its makers, wraps its `reset`, and counts those that `flush_cache` calls. After one, the keys name the count and `SGLANG_RUN_ID`, which a node's ranks share and no other run has. Replicas of one run may have flushed a different number of times, so with data parallelism each process draws its own name.
- **Not chosen.** Noticing that the storage threads are new misses an update before the first transfer. Counting only the flushes inside an update misses trainers that update without one, and flush afterwards.
- **Cost.** A plain `/flush_cache` also ends a server's sharing until it restarts. Ranks that load what another rank stored, as for MLA, then miss if they are on another node or have drawn their own names.
- **What no backend can see** is an update with no flush, after which SGLang's own cache is stale too, or one before the backend was first attached.
- **Test.** `test_sglang_shares_no_page_across_an_update_of_its_weights`, with stand-ins.
