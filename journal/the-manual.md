# A manual that a stranger can read

**The problem.** The manual had grown to 92,000 words, mostly by a sentence for each fix. Pages followed the code's branches, in words that only the tests explained. A reader who asked what a drain loses got its algorithm.

**What had failed.** Earlier rounds shortened pages by packing sentences. The count fell, and the pages got harder.

**The choice.** Sort the text by who needs it, and leave the rest out of the guides. Each guide starts from a task and an example that CI runs.

| Part | Words | For |
|---|---|---|
| README, concepts and the guides for users, operators and contributors | 23,600 | Reading |
| `docs/reference/` | 30,000 | Looking up an option or a rare case |
| `docs/formats/` | 35,400 | The exact rules and the bytes |
| Pages on the checks and the benchmark | Beside their code | Whoever runs those |

So the whole is no shorter, and the reference is mostly the old, dense text.

**Nothing is generated.** The commands' help lacks the page's links and exit rules, and listing the metrics needs a running cluster. Tests check instead that the reference has every command, option, metric, finding and alert.

**A trial.** A model that had seen no code did six tasks from the manual alone: prefixes on two hosts, two tenants, a deployment, a reboot and a new device, a misbehaving host, and a program in C++. It finished all six. What stopped or misled it:

| Find | Outcome |
|---|---|
| A drain moved nothing while an added device had yet to start, and advised `--force` | The message names the cause, and the page says so |
| A floor made another namespace evict beside free room | [Mended](bugs/floor-pays-for-each-flood.md) |
| A host that has left the cache looks healthy, and its sets can fail for a second after `cache stay` | A known issue, and in the page of symptoms |
| A quota empties the cache before it touches the program that is over it | By design. The page says to stop the program first |
| `namespace clear` leaves a private namespace of the same name | The page says so. The command still does not |
| Buffers of another size miss in `get_prefix_into`; a removed device's log; `--address`; rehearsing a reboot; C++ for reserves and hand-overs | These were in the reference or nowhere, and are now in the guides or linked from them |

The pattern: a rule that had moved to the reference as a rare case was the first thing that a newcomer met.
