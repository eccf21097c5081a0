# vLLM's tier evicted a prompt's head, and a burst's newest prompts

- **Found by** a model that tested the connectors of 0.5.0.
- **How it showed.** Of 224 chunks, 208 were held and 16 usable. Of 30 requests in one step, the first seven were kept. Under quick turnover, 59% of the chunks that a shared tier called hits failed to load.
- **Cause.** The tier learnt a prompt's order from `touch`, which vLLM no longer calls. A shared one took all of a step's lookups for one prompt, and gave any request an answer of up to 10 s ago.
- **Fix.** It keeps keys by request, and each job uses those before its own. vLLM's list of positions is preferred, since only that has a head which never left the GPU. An answer serves only requests that began within a second of it.
- **Cost.** Each job copies its request's positions on the scheduler's thread. A new request more often gets `RETRY` first.
- **Test.** `test_vllm_loses_the_tail_first_though_its_scheduler_never_touches`, and the last two of `TestBetweenHosts`.
