# The plug-ins had prompts evicted at random, or rank by rank

- **Found by** a model, as a tester of 0.6.0, that read in which order the stacks give their keys.
- **How it showed.** Under vLLM, 448 of a prompt's 512 chunks stayed and 2 were usable. Under LMCache on 8 ranks, 112 of 128 values stayed and no chunk was usable. Under SGLang, seven ranks kept 64 pages and one kept none.
- **Cause.** All three took a call's keys for a prompt in its order. vLLM gives a set, LMCache lists rank by rank, and each of SGLang's ranks used only its own pages.
- **Fix.** vLLM's tier sorts a job by its request's positions. `PromptCache` orders pages by their tokens, and ends each call by using every rank's and pool's key of each page, last page first. Whichever rank comes last thus leaves the right order. LMCache's connector learns the ranks from the keys that it sees, and SGLang's backend computes the other ranks' prefixes. This replaces the backend's own pass over its pools.
- **Cost.** A call touches as many keys as its prompt has on all ranks, so SGLang's eight ranks make eight times the touches. Looking up 512 pages in a private cache took one of eight ranks 13 ms, and a lone rank 3.3 ms (the best of 15, on a busy machine). A shared cache was not timed.
- **Still open.** SGLang's pipeline stages. A stage's prefix names its layers, which the others learn only from notes in the cache. Reading every stage's and rank's notes on every rank would count as many hits.
- **Tests.** `test_vllm_loses_the_tail_first_of_a_job_whose_keys_are_a_set`, and `test_lmcache_loses_the_tail_first_on_all_ranks_together` with its like for SGLang. The one for stages is an expected failure.
