# vLLM's tier served the KV of servers with other settings

- **Found by** two models, as testers of 0.6.0, with stand-ins for vLLM.
- **How it showed.** A server with `--mamba-ssm-cache-dtype float16` hit bfloat16 states, and read 1.875 for 1. One with another `--cp-kv-cache-interleave-size` read tokens 0, 2, 4 for 0, 1, 2. SGLang's keys lacked the draft model and the attention backend.
- **Cause.** The keys listed the settings that matter.
- **Fix.** They [list those that do not](../keys-of-the-plug-ins.md). A plug-in that cannot find its server's settings refuses to start.
- **Cost.** Earlier pages miss, and fewer servers share.
- **Tests.** `test_vllm_shares_chunks_only_across_settings_that_are_known_to_be_harmless`, and its like for SGLang.
