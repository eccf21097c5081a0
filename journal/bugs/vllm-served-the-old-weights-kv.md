# After vLLM updated its weights in place, the tier served the old weights' KV

- **Found by** a model that read vLLM's `tiering/manager.py` (`00d76c02`). Its `reset_cache` leaves secondary tiers as they are on purpose, and the tier fixed its keys at its start. It also stored the new weights' KV under the old keys, for other servers to hit.
- **Fix.** The tier draws a new prefix for its keys at either of two signs. One is the reset, of which a tier hears only `drain_jobs`. The other is a change of `EngineCore.get_weight_version` (`00080ee1`), which also covers updates that keep the caches. A job keeps the prefix that it was submitted under.
- **A wrong guess** was that every `drain_jobs` is a reset. Its contract is only to wait, and programs that drive a tier use it so. They also call it with no job under way. So it counts only if one of vLLM's resets is among its callers.
- **Not chosen.** Keys that name the version would let replicas go on sharing, but two runs from one checkpoint may both call an update "1". Clearing the namespace would cost servers that keep the old weights, and those would then store their KV again.
- **Cost.** A server that has slept, or was reset with no update, shares nothing until it restarts.
- **What no tier can see** is an update with neither sign, after which vLLM's own CPU tier is stale too.
- **SGLang** calls nothing of its backend in a reset (`cache_controller.py`, `001067ff`). It restarts the storage threads, which a backend could notice. But the same reset serves an ordinary flush, after which storage is meant to hit, and its ranks would have to agree on a prefix. The manual says to clear the namespace.
- **Test.** `test_vllm_shares_no_chunk_across_an_update_of_its_weights`, with stand-ins. No real vLLM has run it.
