# The independent check of 0.5.0

A tester who wrote none of the code ran the unchanged programs as separate processes, each node in a network namespace of its own, on four cores. Overcommit was off.
Clients recorded every call, and each 8-byte word named its write and its place. A checker that shares nothing with the project's own judged the records. It caught all 11 violations that were planted in one.

The check found five bugs. **Its repeat at `0982cfd7`, after the last fix, broke no promise.** Two of the five have a remainder, given below.
**[A second repeat](#the-second-repeat), at `9d37abc9`, broke none in its recorded runs, but showed two more bugs, which are now mended.**
[A third](#the-third-repeat), at `15a72107`, the last fix, found no loss and no wrong answer. That fix has a cost, which is open.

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

## The second repeat

Another tester, who wrote none of the code either, read the changes to code and tests from `a669f651` to `9d37abc9`, and ran the same scripts and seeds twice, on three cores that other work shared.

| | At `134c8b53`, at idle priority | At `9d37abc9` |
|---|---|---|
| Recorded runs; their faults | 5; 291 | 5; 317 |
| Claims | 4,792 | 8,927 |
| Reads and writes; those refused as `busy` | 63,015; 10,862 | 127,839; 21,999 |
| GiB that claims moved | 90 | 233 |
| Keys in calls to the cache; hits on another host's value | 181,200; 10,809 | 474,681; 29,405 |
| Commands in the run on policy | 44 | 44 |
| Rounds of faults on cached values; those that lost any | 18; 0 | 18; 0 |
| Violations in the records | 0 | 0 |
| Calls that ended over a second after their timeout | 3 | 0 |

At `9d37abc9`, no script of an earlier find showed its bug. At idle priority two of them counted only 376 and 598 of 600 values after a drain.
That and the late calls were probably starvation, but this is not confirmed. Those scripts count single gets from another host: 21 more runs found all 600, and pausing the holder for 0.3 s gave such counts with every value still there.

### Its finds

- **A shared `delete` can return `False` and leave the value, which then goes on hitting on every member.**
  - *Steps.* Device 0 of two is drained. A keeper cannot open new connections to device 1 when its host first shares. A set with a timeout of 6 s lands there; with the default it fails. The keeper is paused, device 0 loses its memory, and another host deletes.
  - *Count.* 5 runs of 5. With the connections let through, `delete` rightly returned `None` in 5 of 5.
  - *Cause.* Once it listens at any device, the lender notes the era of every device for which it has a credential. So `Lender::answers_for` admits a value on a device whose roll lacks the keeper. The model assumes that this cannot be. The author of `624d5640` had the lead from reading.
  - [*Mended,*](bugs/a-shared-delete-trusts-a-missing-hint.md#two-more-from-the-independent-check) as is the next.
- On a holder that has yet to hear that its device lost its memory, `get_into` of a deleted value into too small a buffer raises `ValueError` with the value's size, where it should miss. It did in 2 runs of 2. No byte of the value is returned.

### Changes to the product

| Commit | On separate processes |
|---|---|
| `ba1c6967` | Under 24 pauses of devices, refusals for a quota that took over a second went from 18 of 5,059 to none of 5,737. The quota held |
| `8b2b686e` | A newcomer beside a cache that had paused went from none of 400 blocks to 200. Beside one with a quota of 20, the cache kept 379 |
| `624d5640`, which replaces `cfb1bfe0` | No deleted empty value was found in 31,826 rounds of `get`, `exists` and `touch`, over 40 fences. 5,000 empty values outlived a keeper's restart and three drains. **It costs:** `exists` missed a host's own value 17 times under stalls of 0.2 s, and never before |
| `ed62d79f` | **It costs:** with a device dead, `connect` and a forked child's first get take 0.5 to 0.6 s, not 0.2 to 0.3 |
| `eb2781fc` | Drains at a quota kept 55 to 59 of 64 values, and 54 to 63 before, in three runs each. No gain showed. A drain with no room takes 2 s longer |
| `64dc4e12`, `bef3a575` | 1,065 forks amid stripes and 16 failed takeovers did no harm. Neither script was shown to meet the old bug |
| `6be114b5`, `acd42737`, `c6571175`, `0c31fe87`, `fa10463c` | Read, with no objection, and with no script of their own |
| `5783bfa7` | The review passed it, wrongly. The simulation failed it, and `dfb4d73d` took it back |

A pool of 0.4.0 was upgraded under three of its own workers, and then had a draining device paused. It kept every claim, its quota and its ban.

### Its verdicts on changed checks

These come from reading. No old bug was put back to see its test fail. All are accepted.

| Commit | How it is **looser** |
|---|---|
| `70480fcd` | Any daemon's thread that waits in the kernel, even for its own sync, stops a history's clocks. On a crowded machine, stalls excused 9 to 48% of five histories. `a90a8db7` mended a race that the review found |
| `a850645d`, `7507c6c2` | `who` may give up after a stall, and a page of metrics may be older after a second pause |
| `ea058b8c`, `fa161ca0` | More refusals at the brim are excused, each by a documented rule |
| `fe2e8f3b` | The benchmark leaves to the audit the writes between a fence and its next reading |
| `d37ad7c2` | Ratios of time gave way to their known causes, so a new cause of slowness would pass |
| `354cac1b`, `45cda915` | A maximum stands for a median, and the best sample of a full pool for the last. A unit test replaces the first |
| `b06b1c36` | Three assertions are left out under ThreadSanitizer. The other builds keep them |
| `61c0d605`, `7f18c854` | An insert may be refused after 0.4 s, or while a victim is late |
| `40b37bad` | Processes hardly judge the order of offers across devices any more, nor an accept's 200 ms. Unit tests do. An accept with no time may fail 9 times of 20, after 90 ms |
| `5afc749a` | Slow refusals within a quota are excused, and 200 claims may wait for a move, not 50. **Two tests excused any number,** which `d29e6241` bounded. A test of reserves tries until it succeeds |
| `22ca9cdf`, `8e7ccef4`, `3a6e7608`, `cc577158` | Rejections as `replaced` are not counted. In the first, the last blocks may come late, and a cut is judged from 2 s, not 0.5 |
| `c6ac97f5`, `d8d04bd2` | A drain may change its device at under a quarter of the blocks, where it could at none. The test of prompts no longer covers growth |
| `3d366166` | A neighbour must reach two fifths of the capacity, not half |
| `ee901caf` | Times in the log are judged less, but only after a measured step of the clock |
| `8be33344`, `8537efbc`, `fb374ad9`, `2d1a68f1`, `d105dfb9`, `dff1f25f`, `bc13e054`, `1b8df7b4` | Only in time: timeouts are longer, and assertions and claims wait |

As strict about what each tests: `beaff03e`, `6ee861b9`, `edbb05bf`, `1f0f886e`, `223299e3`, `c9e97b05`, `4e880e63`, `42e990aa`, `ff196f74` and `ea38347c`. Since `fa10463c`, ThreadSanitizer does not see `index_mapping.cc`.

### Its leads

- By reading, `exists` asks only the first device of a value that lies on two. It said `True` of one whose other half was lost, while the keeper was paused.
- The earlier leads were not tried, but for the one on empty values, which `624d5640` settles.

## The third repeat

A third tester, who wrote none of the code, read `15a72107` and ran the same scripts and seeds once on it, on three cores that other work shared.
Five recorded runs had 322 faults, 6,330 claims, 87,222 reads and writes, and 289,041 keys in calls to the cache. **They showed no violation.** Nor did 44 commands on policy or 18 rounds of faults on cached values, and the earlier finds' scripts showed only the known remainder of a drain.

| Tried | Result |
|---|---|
| The second repeat's two finds, three runs each | Neither showed. At `9d37abc9` they did in 3 and in 2 |
| The commit's tests | Accepted, as stricter. Both fail on `9d37abc9`, each by its bug |
| Shared sets after devices were restarted, wiped, added and removed, and after fences, over both transports | They worked again within 0.7 s, and one that needs every device within 3 s more |
| Shared sets after a keeper's restart or a fence, with one device dead, paused or cut off | As before |
| Buffers that do not fit: at the edges, in batches, and in 709 rounds amid sets and drains | Every answer was right |

**It costs, and this is open:** while one device of two lets no keeper listen, because it is still of 0.4.0 or its `cluster.toml` lacks `share_cache`, every shared set of a host can fail.
The keeper chooses room there again and again, and logs no warning. In 3 runs of 3 with device 0 refusing, none of 16 sets was stored, and each took 0.5 s. With device 1 refusing, sets failed only in a full cache.
At `9d37abc9` all 16 were stored, but another host hit only 2 to 4. Sets work again once the device is mended. A likely fix, not tried, is to avoid such a device as a silent one is avoided.

Python's `get` of a host's own shared value of over 448 bytes now makes one more load, since its first buffer does not fit. For 4 KiB it took 111 to 123 µs, and 87 to 115 before, in three alternating runs on busy cores.

The known issue that this commit adds, of a keeper that restarts while a device is away, was not tried.
