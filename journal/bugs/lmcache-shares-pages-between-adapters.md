# LMCache shared pages between LoRA adapters, and does between RoPE scalings

- **Found by** a model that read the stacks' issues.
- **Adapters.** The manual was out of date. Since commit `ea6ecd0a3e`, first released in 0.5.8, LMCache's part in vLLM tags each key with the adapter, and the connector gets the tag in its key. The plug-in now refuses an LMCache without that, as it does such an SGLang, unless it is told that there are no adapters. It sees only the server's copy of LMCache. LMCache's parts for other engines do not mention adapters.
- **RoPE scaling: no fix is possible in a connector.** At `70319cd4585d`, a key is the model's name, the rank, the group, the hash of the tokens, the salt and the tags. vLLM's tags are the adapter, a pinned revision and the KV type. The connector runs in LMCache's server, not in the engine, and gets only keys and buffers. Two engines that differ in RoPE scaling thus make the very same calls. A search of the server's source found RoPE only in its module for blending and in a codec's header, neither of which a connector is shown. LMCache's own memory mixes such engines before any connector is asked.
- **Considered.** A subclass of LMCache's connector in vLLM could add a tag, by overriding a private method. Operators would have to name it in each engine's command, which is no less than naming the scaling in `namespace`.
- **Tests.** `test_lmcache_is_refused_if_its_keys_ignore_adapters`, and the one after it. `test_lmcache_shares_no_chunk_between_engines_with_other_rope_scaling` was the expected failure, until [the engine tagged its keys](lmcache-keys-named-no-settings.md).
