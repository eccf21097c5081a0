# Disagreements in the manual

**The problem.** Models that listed Tenure's promises found 42 places where the documents disagreed, and one that tested the operator's tools found nine more.

**The rule.** The stronger promise stands wherever the code keeps it. Where a bug breaks it, it stands too. Taking the weaker wording everywhere would have hidden the bugs below.
*Ran* means on real processes. *Read* means that only the named code or page was read.

## The code broke the promise, which stands

| Disagreement | State | Check |
|---|---|---|
| Namespaces are apart, but one shared pair in a million is cleared together | **Open.** Their epochs share a word | Ran: of 3,000 namespaces, six lost their value to another's `clear`. Clearing `n624` emptied `n961`, 3 times of 3 |
| `events` lists each loss of memory, but not a replacement's that has no copied log | **Open.** A log's first break counts as no loss | Ran: `events --since 10m` printed nothing and exited with 0, while the metric counted 1 |
| No block is held twice, but an old server grants the same numbers | **Open,** and a known issue | Read the known issues |
| Bans hold after a restore, but the policy's page has three exceptions | The guarantee links to them. Two need managers' disks lost too. **The third is open:** a device restored while it runs goes by its old policy until it is told | Read both pages |
| A drain waits for a device that a host has not heard of, but dropped values | A bug, with its own file in [bugs](bugs) | Its finder's runs |
| `--since` exits with 1 for any missing record, but did not | The same | Its finder's runs |

## Settled

| Disagreement | Settled as | Check |
|---|---|---|
| Keepers are upgraded before workers, or after | After, in the changelog too | Ran both: only that order replaces a keeper that is no service |
| A fenced worker sends nothing after its first rejection, but dozens are logged | All that it sent before it heard is logged | Read `sharing/lines.cc`, which dials no more. Its finder counted 72 |
| `not-owner` means a faulty program, but a keeper's restart logs it | Expected for `cache-user`: that rejection is the cache's guard | Its finder's run |
| An overload costs two thirds of a cache, or a sixth | A sixth | Read the changelog: the rest was the benchmark's own releases |
| A lower quota "takes nothing away", but caches evict | Nothing by force | Read `water_level.cc` |
| `devices[]` lacks `capacity` | Added | Ran |
| `tenure_device_size_blocks` is the size, or not | Free and held blocks | Read `Heads::total` |
| The policy's version is 1 or 2 | 2 | Read the sample |
| `log_size` has a limit, or none | 16 TiB | Read `config.cc` |
| An upgrade waits for `/readyz`, but only managers that have caught up count | It also waits for `health` before the devices | Ran: beside a paused manager, a restarted one answered 200, `health` named it, and a restarted device waited |
| A drain is a quota of 0, but a quota needs managers | A drain acts with none | Ran: the next claim was refused |
| `down` works with the folder deleted, or needs SIGINT | It works | Ran |
| `backing-short` and its alert cover different devices | The same ones | Read `health.cc` and `alerts.yml` |
| `revoke` is a record, but no `op` | It is never printed. `expire`, `listen`, `letter` and `recall` were missing | Ran `log --json` after a `host replace`; read `is_note` |
| The flags of `up` lack `--share-cache` | Added | Ran |
| Linux 5.14 or 5.11 | 5.14 only for devices | Read `memory.cc`. No older kernel was tried |
| The guarantees name no known issue | They link to all | Read |
| A restarted device keeps workers waiting 1 s, or for managers and their agent | Three waits, of which one has that limit | Ran the wait for managers; read `test_restores.py` |
| Granted blocks can be written, but writes can fail, and claims need no memory | Writes fail as under overcommit. Claims are bound by the capacity | Read the page and `health.cc` |
| Most hosts silent get 30 s, or only among 8 or more | Among 8 or more. **This is the weaker wording:** a smaller pool keeps the rival promise, a fence after 3 s | Read `silence.cc`, and `HalfOfEightOrAllOfSevenIsNoMassSilence` |
| `Unavailable` comes at the timeout, or sooner | Either | Read the API's reasons `busy` and `memory` |
| A restore loses a device's claims, or only some hosts' | At most all of them | Read the page of failures |
| A host below its share makes no room for those above, but any may be asked to move | Promise 12 stands. A move is for a claim within its share, and may be claimed again | Read `for_rich_` in `water_level.cc` |
| A manager with another pool's policy catches up, or is not ready | It catches up, and only its probe fails | Read `Answerer::is_ready`, which ignores that file |
| Clocks decide no access, but takes have a lease; beats go everywhere, but agents rest | Clocks never decide what a device allows. Both are named | Read the wire format and the page of failures |
| The statuses lack `agent-awaited` | Added, with `unnamed` | Read `wire.h` |
| A drop beside a reserve waits 25 or 125 ms | Up to 125 ms, or 250 on a slow network | Read `Refill::interval` |
| `Refused` changes nothing, but victims stay dead | The header says so too | Read `insert.cc` |
| Only a bad argument raises, or callbacks too | The program's own code may raise too | Read the binding's `interrupted` |
| A `set` hides the earlier value, but a shared get may return either | Other hosts' copies stay, as the header now says | Ran: each host got what it had set |
| Evicting lasts until the timeout, or six lost races | Whichever is first | Read `kMostSetbacks` |
| A cache fills 95%, or leaves a 16th idle | The figure is for one device | Read its test, and `Store::evict_for` |
| Freeing a reserve releases the stock, or only the last one does | It releases what no other keeps | Ran: 50 blocks, then 20, then 0 |
| A listener hears a request once, or once for each device | For each device, except by size | Read `request_reader.cc` |

## Needed no change

Each was checked by reading today's pages.

| Disagreement | Why |
|---|---|
| Fenced blocks are free in 10 s, or 47 (listed twice) | The second is gone |
| Managers are upgraded in turn, or together (listed twice) | Together was only for the step to 0.5.0 |
| A stopped agent's paused workers have 60 s, or 5 (listed twice) | The second is gone. The 2.75 s beside it is 3 s less one beat |
| Only `down`, Ctrl-C and `--force` end claims, but so do fences | That is 0.4.0's changelog. The manual has it right |
| A dead worker's half-made offer lasts 3 s, or ends at once | The first is gone |
| A shared `delete` erases every copy, or can miss one | The second is gone |
| A waiting contiguous claim gets room, or can outlast its timeout | The promise stands, and the bug is a known issue |
| A claim that fits is granted, but some are refused with room | The same |
