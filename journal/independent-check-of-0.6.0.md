# The independent check of 0.6.0

A model that wrote none of the code ran the unchanged programs as separate processes, on six cores that other work crowded. Clients recorded every call, and each value and each write named itself.
A checker that shares nothing with the project's own judged the records.

**After the last fix, no record has a wrong answer, a block with two holders, or a claim that was lost without cause.** The check found five bugs, all in [namespaces' rules](../docs/reference/namespace-rules.md). Two are mended and three are open. One more breach of a limit was seen once, and not traced.

## The promises

The verdicts are of the runs after the last fix, which is "Lower a stake as soon as its values have gone".

| Promise | Judged by | Cases | Verdict |
|---|---|---|---|
| 1: one owner | No two claims of a block overlap, from grant to last use. The audit, too | 196,438 | Held |
| 2, 10: claims stay, also through restarts | A lost claim needs a fault that may fence its host, or the loss of its device's memory | 442,055 | Held |
| A read gives the last write | 4 KiB at each end of every block | 112,322 | Held |
| 3: releases are idempotent | A second release returns `False` | 68,785 | Held |
| 4: blocks are free within 10 s of a fence | The wait for a sweep in `status`, and the audit | 2,625 | Held. The longest was 2.8 s |
| 5: nothing leaks | The sum in each `status`. At the end, each host's blocks against its workers' own counts | 2,625; 12 runs | Held |
| 6: a claim reads as zeros | Its first read | 85,289 | Held |
| 7: a dead worker's blocks return within 1 s | A trial on a quiet pool | 5 | Held |
| 8: no healthy host is fenced | A new incarnation needs a fault of that host, or of that device's memory | 34,477 | Held |
| 9: a claim that fits is granted | Claims from 1 s after the faults, and every free block at the end | 12,371; 12 runs | Held |
| 11: hand-overs | Each is accepted once, by its host, with its blocks and bytes | 13,047 | Held |
| 12: fair shares | From 10 s after the faults, each greedy worker has its due in any 2 s, and is not asked to go below it. In a trial, a newcomer has nine tenths of its share in 3 s | 96; 45; 3 | Held |
| A full pool refuses no insert that has victims, and serves a modest claim that waits | From 3 s after the faults | 7,571; 547 | Held |
| Sets work once the trouble is over | From 2 s after the faults, or 3 s in a full pool | 12,049 | Held |
| A fence, a ban and a finished drain are barriers | Calls that began after the command | 131 | Held |
| A hit is a whole value that was set under that key | Every byte of each get. `exists`, `touch` and `where_many` need a set before them | 497,217 | Held |
| No earlier value after a delete, a clear or a private set | Hits after such a call, or after `namespace clear` | 100,412; 93,346; 30,848 | Held |
| Values survive restarts, pauses and changes of devices | A count of confirmed values after each round | 789 | Held |
| A leaving or drained host passes its shared values on, and counts them truly | The same count, and the commands' reports | 101; 177 | Held |
| Rules outlast lost disks and memory | `namespace list` after each round | 233 | Held |
| A greatest age | Hits against the rule that was confirmed | 10,599 | Held in the runs. **Two gaps** in trials |
| A limit | `namespace list` after each round, and gets of every key at the end | 245 | **Passed once** |
| A floor | A count of cold values beside a flood | 260 | **4 rounds lost some** |

## The runs

| | Before the last fixes | After |
|---|---|---|
| Runs, of 60 to 240 s | 28 | 12 |
| Rounds; their faults | 404; 915 | 233; 527 |
| Records | 1,992,034 | 1,215,528 |
| Claims; refusals | 148,713; 14,712 | 85,296; 6,162 |
| Keys looked up; hits on another host's value | 2,433,912; 339,651 | 1,550,290; 217,818 |
| Records of the devices' logs that the audit read | 23,979,517 | 14,712,341 |

Each pool began with three devices, three managers and four or seven hosts, over TCP or rings. A round has one to three faults at once. The repeat used new seeds.

| What | Faults and changes |
|---|---|
| Hosts | Crashed, paused, cut off one way or both from one device or all, fenced, banned, unshared |
| Agents, keepers and workers | Killed, stopped in order, paused |
| Devices | Killed, stopped, paused, cut off, restarted with old or empty memory; added, drained, removed, and removed by force |
| Managers | Killed singly or all, paused, cut off, restarted with an old or empty disk |
| Leaving | `cache leave` with a reboot or `stay`, and `host drain`: several at once, in a full pool, beside tight quotas, and with another fault within half a second |

Ten scenarios mix these. Twenty-five aimed trials ran beside them, such as a clear amid the leave of 23,000 values, an heir's search for private bytes, and the loss of every device's memory with a manager's disk.
After the last fix they gave 116 verdicts. The six bad ones all show the fourth find.

## The checker

It has 34 rules. One wrong record was planted for each, in real records from before the last fixes, and **it caught all 34.** A lost hand-over was missed in one record, where a reboot of its receiver excused it, and caught in the next.
Planting was begun again on the later records, but was too slow, and did not finish.

One rule was loosened after that. Sets were first judged from 1 s after the faults, and three runs had some that failed until 1.4 s, after a fence or a renewed membership. The manual promises no time there, so they are now judged from 2 s.
One further run after the last fix is void, and is not counted: two cuts overlapped, and the tester's script left a link cut.

## The finds

| Find | Before | After the last fix |
|---|---|---|
| [A leaving host's values counted twice against a limit](bugs/limit-counts-values-that-have-gone.md), so an heir that was setting evicted them. [Script](bugs/limit-counts-a-leavers-values-twice.py) | 460 to 527 of 560 stayed, in 9 runs | 560, in 9 |
| [Cleared values went on counting](bugs/limit-counts-values-that-have-gone.md), so another host evicted its new ones. [Script](bugs/limit-counts-cleared-values.py) | As few as 264 of 600 stayed | 600, in 24 turns |
| [A new greatest age does not wait for a leaving keeper](bugs/greatest-ages-beside-a-leaving-host.md) | 9 of 10 tries | Open: 5 of 5 |
| [A raised age brings back values in transit](bugs/greatest-ages-beside-a-leaving-host.md) | 8 of 8 tries | Open: 4 of 4 |
| [A drain that is ended costs a floor some values](bugs/an-ended-drain-costs-a-floor.md) | 2 of 21 rounds | Open: 4 of 40 |

The first four came from reading the code and from aimed trials. Only the last came from the random runs.

**Seen once, after the last fix.** A namespace with a limit of 48 MiB, which may take 56 on four hosts, was listed with 54 after a round with a leave, a reboot, a ban and a device's restart. After the next, with a paused host, an unshare and an agent's restart, it had 64.
Each count came about 5 s after the faults. Six seconds later, with no more sets, gets found 53 MiB. Nine aimed tries stayed at 48 or less. No run before the last fix passed 48, so that fix is not ruled out.

## What it could not judge

- A fence or a lost memory excuses every loss that it could have caused: all of that host's values, or all values of the round. So it is not shown that a failure costs *only* what the manual says.
- Times under a second, since the machine was crowded. Weights, and the shares of caches, were not judged.
- Releases by a stale incarnation were judged only by their effects on other claims.
- Not run: the C and C++ interfaces except through Python, asyncio, forks, permits, extents, the plug-ins, upgrades, rotations of keys, clones, machines whose `cluster.toml` differ, slow or lossy links, failing disks, and more than seven hosts.

## Leads left

- A leave that raced a clear counted one value as dropped for lack of room, in a pool with plenty. It did so once in ten tries, and no value of the other namespace was lost.
- Before the last fixes, a floor lost 4 of 577 values when a device was paused during a leave. The manual allows whole blocks to go when moves are late.
- By reading, `namespace set` also does not wait for a keeper whose first device has just lost its memory.

## Again, on the released code

Two small fixes followed the runs above: [a get's second search](bugs/a-get-missed-a-value-that-passed-through-its-host.md) and [a keeper's crash](bugs/keeper-crashes-as-its-figures-lapse.md). So the ten scenarios were run once more at `f3aba631`, with new seeds and the same checker, though not by the model that wrote it.
They had 249 faults and 990,000 records. Eight broke nothing, and none had a wrong answer, a block with two holders or a lost claim. One showed the floor's loss after a drain.
In the other [a namespace passed its limit](bugs/limit-is-passed-after-a-device-loses-its-memory.md), which then proved easy to repeat, and older than the last fixes.
