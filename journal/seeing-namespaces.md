# Seeing what each namespace holds

## The problem

A trial as a new user gave up on finding what was in the cache. After a swap of models, nothing showed how much the old one held. `stats()` gave the same numbers for every namespace, and clearing one took Python on a member.

The index has only a hash of each namespace, and the keeper never learns a name. The agents had hits and evictions by name, but for 128 namespaces, cut to 200 bytes, a tenth of a second late, and only until the agent restarted.

The limits were 3% on gets and sets, and a tenth on upkeep with 1,000 namespaces on 64 hosts.

## Where names and counts live

Only the last was built. The others were ruled out by reading.

| Option | Why not |
|---|---|
| The agents' counts, with the cap raised | A restart of the agent forgets the names of namespaces whose users have gone. The cap is what bounds each agent's metrics, at nine series for each namespace |
| Users send names and counts to the keeper | A keeper of 0.5.1 hangs up on a new verb. Counts are late, a kill loses the last, and the keeper must save them for the next |
| A table in the index | Programs of 0.5.1 retire an index of another size, and no part of it is surely unused |
| A file for each namespace | Unbounded, so it needs a collector |
| **A ledger: one mapped table beside the index** | Chosen. A get adds to a row that its cache has looked up once |

A name is believed only if it hashes to its row's id. So nothing orders the writing of a name against a reader, or against a row being taken over.

A namespace first had 16 rows to choose from. By arithmetic, runs of taken rows would then have left one of 1,000 unnamed about once in some thousands of hosts. It has 64.

## Values, bytes and age

The keeper has each namespace's bytes at hand, but its coldest age costs a pass over the index for each namespace, on the thread that serves sets. Instead the asker makes one pass for all: the agent on a side thread, or the caller of `stats()`. That needs no message, works beside a keeper of 0.5.1, and shows a delete at once. The price is that `stats()` grows with the host's values.

## Reaching the admin folder

Commands already put questions to agents by way of a device. A question is only a 64-bit id, which has room for a topic and for the 40 bits that name a shared namespace, so devices needed no change.

An agent of 0.5.1 takes an unknown id for a request to list every worker's blocks, during which those make no claims. Managers ask at each scrape, so the list's id looks to such an agent like the cheap question about totals.

A clear follows the library's rule: two whole rounds, with the same hosts and the same counts of arrivals. It differs in asking every attached host, and in needing no keeper.

## Figures

All are from ten cores of one machine whose other cores were busy, over shared memory.

**Gets and sets,** in µs: the least and the most of four runs, old and new alternately. Each run is the median of nine rounds.

| Call | Before | After |
|---|---|---|
| C++, set of 4 KiB | 21.0 to 23.5 | 18.3 to 23.0 |
| C++, get of 4 KiB | 8.0 to 9.4 | 7.1 to 7.9 |
| C++, miss | 0.74 to 0.83 | 0.37 to 0.47 |
| C++, shared set of 4 KiB | 33.2 to 35.3 | 29.5 to 35.4 |
| C++, shared get of 4 KiB | 11.4 to 12.1 | 8.6 to 11.3 |
| C++, set of 2 MiB | 175 to 200 | 174 to 228 |
| C++, get of 2 MiB | 172 to 219 | 200 to 228 |
| Python, set of 4 KiB | 22.7 to 24.1 | 21.4 to 24.3 |
| Python, get of 4 KiB | 9.3 to 10.8 | 8.5 to 10.9 |
| Python, set of 2 MiB | 167 to 235 | 173 to 255 |
| Python, get of 2 MiB | 169 to 233 | 174 to 257 |

Small calls are faster, since a count now finds its namespace by the cache's address, and no longer by building and comparing its name. Runs of 2 MiB differ by a third among themselves, so they cannot show 3%. The work that was added does not depend on the size.

**Upkeep** of 64 idle hosts, in percent of one core over all processes, for 15 s each. Every host has every namespace open, with one shared value in it.

| | Not scraped | Scraped once |
|---|---|---|
| 1 namespace | 49.3 | 50.3 |
| 1,000 | 49.9 | 51.0 |

The first version missed the target, at 50.7 against 42.3. Each user's thread checked all its caches' rows ten times a second, which took the users from 3.4 to 9.2. It now does nothing unless a call has been made.

A list takes 0.03 s with one namespace and 0.16 s with 1,000, and a clear 0.04 s. In ten clears that raced a `cache leave` of 1,500 values, none left a value, and each took up to 2.5 s.

| Values on a host | `stats()` |
|---|---|
| 64 | 0.02 ms |
| 65,536 | 0.6 ms |
| 1,003,520 | 16 ms |

**A prompt of 64 pages,** in ms, in two runs:

| | `set_many` | `set_prefix` | `get_many` | `get_prefix_into` |
|---|---|---|---|---|
| C++, 4 KiB | 0.61, 0.53 | 0.57, 0.57 | 0.56, 0.50 | 0.49, 0.53 |
| Python, 4 KiB | 0.61, 0.76 | 0.64, 0.52 | 0.54, 0.51 | 0.56, 0.61 |
| C++, 2 MiB | 7.1, 6.7 | 6.4, 7.2 | 7.4, 8.2 | 9.3, 8.5 |
| Python, 2 MiB | 8.3, 8.1 | 7.9, 7.0 | 7.9, 8.4 | 10.0, 9.3 |

Large pages loaded 4 to 27% slower from last to first. That is not traced. The plug-ins always loaded in that order.

One get of 4 KiB took 10 µs plainly, 120 by `asyncio.to_thread` and 200 by `tenure.aio.Cache`. Of 2 MiB it took 226, 396 and 382.

## Prompts, asyncio and tenants

The order of use moved from the plug-ins to `Cache::set_prefix` and `get_prefix_into`. What stayed in Python is particular to stacks: remembering a lookup's keys, and grouping ranks.

`tenure.aio.Cache` runs the blocking calls on threads. The cache's calls wait on the keeper's socket and on other hosts, and have no form with callbacks.

Of the three stacks, only LMCache shows its storage a tenant: the salt in each key. A namespace for each salt is an option, since salts are often secrets and names show in the metrics.
