# The plug-ins' keys name every setting that is not known to be harmless

**The problem.** The keys listed the settings that matter, and each round of testing found more: RoPE scaling, torchao, FlashRL, Mamba's types and layout, the interleave of context parallelism. Each gap was a wrong answer.

| Option | Why or why not |
|---|---|
| Add the five that were just found | The sketched fix, types and shapes, would already have missed the interleave |
| vLLM's own `compute_hash` | It names the compiled graph. It leaves out the load format on purpose, so random weights would share with real ones. SGLang has nothing like it |
| Everything | No two starts would share. SGLang draws a seed and `SGLANG_RUN_ID` at each, and vLLM an engine id and ports. Kubernetes adds `VLLM_PORT_8000_TCP` for a service of that name |
| **Everything but a list** | A forgotten setting costs hits, and never an answer |

`settings.py` walks the configs by their fields. It names functions and classes, sorts sets, drops addresses, and follows each object once, since a draft model's config refers to the target's.

**The lists** were checked by reading single stored versions of upstream's files, named in the reference. Of SGLang's arguments and variables, about half were read. vLLM's configs for the scheduler, compilation, transfers and observability are left out whole, and were not read. A few names in the lists come from memory of other versions. No real server has run any of this, so a setting that differs between starts may remain, and would make every lookup miss. The log at `DEBUG` shows which.

**Not chosen:** leaving out false and empty values, so that a stand-in without a field equals one with its default. In vLLM `None` often means "decide for me" and `False` "off". Nor is a `config.json` read for SGLang: a backend is not given it.

**Cost.** All pages of earlier releases miss, once. Servers that differ in a harmless setting that is not listed, such as a kernel or the draft model of a decode server, no longer share. Making the name takes a walk of the config at the start, and a hash for each of SGLang's calls.
