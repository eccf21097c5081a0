# A hybrid model's prompt lost a whole pool first, and lay on two devices

- **Found by** a model that tested the cache after 0.5.0, with SGLang's calls imitated.
- **How it showed.** With a fifth of a prompt evicted, SGLang could use none of its 120 pages. Of 24 prompts, 6 to 13 lay on several devices.
- **Cause.** SGLang stores the other pools whole, and then the KV in batches. The plug-in ordered and grouped pages only within a pool.
- **Fix.** Each call then uses the prompt from its tail across all pools, and the KV joins the store before it.
- **Cost.** One more `touch_many` for each call of a model with several pools.
- **Still open.** With pipeline prefetch, stage 0 asks about other stages, and is answered for itself. A stage's keys name its layers, which no other knows. Only a prefetch that fails in part follows. It has an expected failure.
- **Test.** `test_sglang_loses_the_tail_of_a_prompt_first_in_all_of_its_pools`, `test_sglang_groups_a_prompts_kv_with_its_other_pools`.
