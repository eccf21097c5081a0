# Under LMCache, engines with other settings, adapters or weights got each other's KV

- **Found by** a model that read LMCache's source. [It was given up](lmcache-shares-pages-between-adapters.md) as impossible in a connector, until a model that reviewed the known issues saw that the engine can help.
- **Cause.** The connector runs in LMCache's server and sees only keys, which name neither RoPE scaling nor, outside vLLM, the adapter.
- **Fix.** `TaggingConnector` runs in vLLM, and adds the name of [the engine's settings](../keys-of-the-plug-ins.md) as a tag. It draws a new one at a reset or a new weight version. In LMCache's server the plug-in refuses keys without the tag. So an operator who forgets the engine's part gets misses and an error, where one who forgot a namespace got wrong KV.
- **Cost.** Every existing setup must name that connector, or set `untagged_keys`. LMCache's parts for SGLang, TensorRT-LLM and ATOM have no such tag, so they need the option, and with it the old duty to name everything in the namespace and the salt.
- **What is left.** LMCache's own memory still mixes untagged engines. A request that LMCache had looked up before an update keeps its old tag, because LMCache must unlock the keys that it locked.
- **Tests.** `test_lmcache_shares_no_chunk_between_engines_with_other_rope_scaling` and the two after it, with a stand-in written from LMCache's `70319cd4`. No real vLLM or LMCache has run this. The first replaces an expected failure that set a key and demanded that the same key miss, which nothing could pass.
