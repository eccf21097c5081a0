# The independent check of 0.5.0

A tester who wrote none of the code ran the unchanged programs as separate processes, each node in a network namespace of its own, on four cores. Overcommit was off.
Clients recorded every call, and each 8-byte word named its write and its place. A checker that shares nothing with the project's own judged the records. It caught all 11 violations that were planted in one.

The check found five bugs. **Its repeat at `0982cfd7`, after the last fix, broke no promise.** Two of the five have a remainder, given below.

## The promises

| Promise | Judged by |
|---|---|
| 1, 2, 3, 6: one owner, claims stay, releases are idempotent, claims read as zeros | Every recorded read against the writes before it, and every block's holders |
| 4: blocks are free within 10 s of a fence | Only `tenure audit` |
| 5, 7, 9: nothing leaks, a dead worker's blocks come back, a claim that fits is granted | The end of each run. Promise 7 is judged at 1.5 s |
| 8, 10: no healthy host is fenced, and a restart costs no claim | Each lost claim needs a fault of its own host, or the loss of its device's memory |
| 11: a hand-over keeps its contents, and only its host accepts it, once | The record. That none is destroyed is not judged |
| 12: fair shares | Only two evicting hosts on 2, 3 and 6 devices, through a drain and an undrain, and not in the repeat |
| A fence, a ban and a finished drain are barriers | The record |
| A complete change of policy outlives every device's memory and a minority of the managers' disks | Commands among standing faults, with claims as probes. A setting must be the last confirmed one, or a later one |
| `busy` sends nothing, no write lands after a later access, a buffer is untouched after its call, a permit ends with its claim, and a granted block can be written | The record |
| A get gives a whole value of its key or misses, none after a `clear`, a `delete` or a private `set`, and no other bytes | The record |
| Cached values outlive restarts, pauses and drains, and a full cache evicts its oldest | Every confirmed value after each fault, or the newest half of a full cache |

## The runs

| | Before the last fix, from `6433f7b2` | At `0982cfd7` |
|---|---|---|
| Recorded runs, of 80 to 120 s | 17 | 5 |
| Faults | 1,200 | 313 |
| Claims | 26,727 | 6,159 |
| Reads and writes; those refused as `busy` | 400,794; 65,301 | 82,221; 15,167 |
| GiB that claims moved | 719 | 119 |
| Keys in calls to the cache; hits on another host's value | 1,455,116; 89,752 | 270,027; 15,709 |
| Commands in the runs on policy | 333, with 2, 3 or 5 managers | 34, with 3 |
| Rounds of faults on cached values | 90 | 18 |
| Violations in the records | 0 | 0 |

Devices, managers, agents, keepers, workers and whole hosts were killed and paused. Links were cut one way or both, slowed, reset and made lossy. Devices and managers came back with old and with empty disks.
Operators fenced, banned, reclaimed, drained and set quotas. A proxy held up stripes, and delivered their bytes after a cut.
The load had whole blocks, encrypted stripes, rings with shared buffers, overload, cancelled asyncio calls, forks, hand-overs, and private and pool-wide caches.
Only the earlier runs replaced devices, delayed links, rotated keys, and had up to 12 devices.

Two rounds of the 90 lost values. One lost 1 of 2,319, among two hosts' drains, which fits the second find's remainder. The other lost 2 of 165 in a full cache, probably by the documented eviction of a block with a cut-off set. Neither cause was confirmed.
Three further runs were void, and one reported two false exits, by mistakes in the tester's scripts.

## The finds

None came from the random faults. Three came from reading the code, one from varying an earlier find, and one from a count of values that a script printed in passing.

| Find | Before | In the repeat |
|---|---|---|
| [A host's drain that was called off still emptied its cache](bugs/a-hosts-drain-loses-values-without-a-fault.md) | 0 of 200 later values stayed | 200 |
| Sets during a host's drain evicted what was yet to be passed on | 379 to 394 of 600 stayed | 594. Sets still evict until the keeper hears of the drain |
| [Three slow hosts made an idle device refuse a healthy one](bugs/slow-hosts-make-an-idle-device-busy.md) | 57 to 87% were `busy` | None. A newcomer can still be refused, which is a known issue |
| [One set emptied a full cache that another host was reading](bugs/one-set-empties-a-lent-cache.md) | 0 of 64 stayed | 63 |
| A read landed in a shared file after its worker had run `exec` | 10 of 20 tries | 0 of 4, and 0 of 16 before that |

The scripts of the eleven earlier finds ran again too, and none showed its bug.

## Changed checks

These verdicts come from reading the changes.

| Commits | Verdict |
|---|---|
| `6398d92c`, `124d61e3`, `76534154`, `715c61e0`, `10082186` | As strict, or stricter |
| `9f32adf7`, `ab0eafc1`, `ee87da73` | As strict about what each tests |
| `45f5c947` | It runs the same tests |
| `22df8146` | Accepted. It excuses only a waiting device within an operator's drain. It came with no story |
| `5e83e192` | Accepted. An excuse lasts 0.1 s longer, and a count may be no older than before |
| `7d071822` | Accepted. It is looser only where the record cannot tell which offer was taken |
| `bd8d23f5`, `3effe242` | Accepted. Each is looser only by a documented rule |
| `39c5c4a9` | **Weaker:** one long stall excused a refusal as `busy`. `8d4ddbd8` mended that, and is accepted |
| `6c85bb97` | Stricter after the drain, and **looser** after the removal. It allows misses for 30 s, where the known issue says one. Accepted, since that issue has an expected failure |
| `0982cfd7` | Accepted. Forks meet calmer threads only under AddressSanitizer |

## Not checked

The C and C++ interfaces except through Python, the plug-ins, the promises of extents, the upgrade from 0.4.0, `device move`, cloned hosts, the rule for mass silence, full or failing disks, metrics, more than eight hosts, and speed.

## Leads left

- A drain's moves can be refused as `busy`. Four were, and were repeated. After 30 s of that, the keeper would evict values though there is room.
- By reading, an heir is given up after 30 failed batches in a row. A long prompt on a device that is down could thus cost the values on the others.
- By reading, a few paused readers of huge batches could use up a holder's 8 MiB of letters, and others would miss for 10 s.
- A host whose shared values are all empty holds no block, so its drain passes none on.
- Two of 24 shared gets of 200 MiB missed while a device's drain moved them. The values stayed.
