# Engines that differed in RoPE scaling shared their keys

- **Found by** a model that read the plug-ins of 0.5.0. vLLM's issue 56311 shows wrong output from the same gap in its file tier.
- **Cause.** Neither stack passes the model's settings to its storage, and the manual asked `namespace` to name only the weights.
- **Fix.** SGLang's backend reads the server's arguments from the process's context. vLLM's tier finds `vllm_config` among its callers' variables, since the connector that makes it has that, and its own config has only the model's name and type. Both were checked by reading, and tested with stand-ins.
- **Attempts.** The first fix put these settings in every key. A model that tested it found that an upgrade then lost all of both plug-ins' pages. Now only those that differ from their defaults count.
- **More of the same.** A model noticed that SGLang's `--torchao-config` quantizes the weights and was in no key. Its arguments for ModelOpt and FlashRL were missing too, and so were the load formats that change the weights: `dummy`, in both stacks, whose random weights would give a real server nonsense. Other formats stay out, or a server that only loads faster would miss. So does vLLM's `bitsandbytes`, which its `quantization` is taken to show.
- **A tester of that fix**, a model, read that `--load-format flash_rl` turns FP8 on in SGLang's loader, whatever the arguments say. It is now in the keys too.
- **Cost.** A server with such settings misses what it stored under 0.5.0, and one without them can still hit that. So such a namespace must be cleared once.
- **Open until [the engine tagged its keys](lmcache-keys-named-no-settings.md).** LMCache's connector runs in another process than the engine, and sees only keys, so it can tell neither scaling nor adapters apart. LMCache's own memory has the same gap. The manual says what `namespace` and `cache_salt` must cover.
- **LMCache's full adapter interface does not help,** by a reading of commit `70319cd4`. An adapter is made from its own configuration and a description of the L1 memory. Its calls get `ObjectKey`s, buffers and `MemoryLayoutDesc`s.
  A key has the tokens' hash, the rank, the model's name, a group, the cache salt and tags, and as extra attributes the request's own settings and marks of short chunks. A layout has shapes and types. Scaling changes none of these.
  The server does not know it either: an engine registers with its model's name, world size, kind and layout, and nothing in `lmcache/integration/vllm` or `lmcache/v1/distributed` reads a RoPE setting.
  So two engines that differ only in scaling make the same lookup, and no adapter can answer them differently. It stays a duty of `namespace`.
- **Test.** `test_vllm_shares_no_chunk_between_servers_that_compute_other_kv`, and its like for SGLang.
