# The independent check of 0.5.0

A tester who wrote none of the code ran the unchanged programs as separate processes, each node in a network namespace of its own, on four cores. Overcommit was off.
Clients recorded every call, and each 8-byte word named its write and its place. A checker that shares nothing with the project's own judged the records. It caught all 11 violations that were planted in one.

The check found five bugs. **Its repeat at `0982cfd7`, after the last fix, broke no promise.** Two of the five have a remainder, given below.
**[A second repeat](#the-second-repeat), at `9d37abc9`, broke none in its recorded runs, but showed two more bugs, which are now mended.**
[A third](#the-third-repeat), at `15a72107`, found no loss and no wrong answer. That fix had a cost, which is mended.
[A review of the later changes](#a-review-of-the-later-changes) found two ways to lose cached values, which are mended.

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

**It had a cost, [since mended](bugs/a-device-that-refuses-a-keeper-fails-its-sets.md):** while one device of two lets no keeper listen, because it is still of 0.4.0 or its `cluster.toml` lacks `share_cache`, every shared set of a host can fail.
The keeper chooses room there again and again, and logs no warning. In 3 runs of 3 with device 0 refusing, none of 16 sets was stored, and each took 0.5 s. With device 1 refusing, sets failed only in a full cache.
At `9d37abc9` all 16 were stored, but another host hit only 2 to 4. Sets work again once the device is mended.

Python's `get` of a host's own shared value of over 448 bytes now makes one more load, since its first buffer does not fit. For 4 KiB it took 111 to 123 µs, and 87 to 115 before, in three alternating runs on busy cores.

The known issue that this commit adds, of a keeper that restarts while a device is away, was not tried. It has since been [shown and mended](bugs/a-shared-delete-trusts-a-missing-hint.md#the-other-two-ways-onto-a-device).

## A review of the later changes

A fourth tester, who wrote none of the code, read the changes from `ab55d306` to `4e5d2f72`, and aimed scripts at them on separate processes. This was no repeat of the whole check.

Both finds came from reading, and need [a device that refuses the keeper](bugs/a-device-that-refuses-a-keeper-fails-its-sets.md). Neither gave a wrong answer.

| Find | At `e8c4c292` | At `27143d64` |
|---|---|---|
| A device's drain moved shared values to that device, and so dropped them, though a third was empty | 0 of 40 stayed, in 4 runs of 4. With no device refusing, all did | 40, in 4 of 4 |
| A shared set that could not fit on the other device evicted every private value on that one | 64 of 128 stayed, in 3 of 3 | 126, in 2 of 2 |

| Also tried | Result |
|---|---|
| A recorded run of 60 s at each of those commits, with 78 faults in all | No violation |
| 22 rounds of two overlapping faults on cached values | None was lost |
| A new keeper with devices dead, paused, drained or refusing, and deletes meanwhile | No deleted value hit. Values were lost only with a wiped or refusing device, or one that stayed away for over 30 s |
| A host's drain under sets, beside a device that refuses | The heir had every confirmed value |
| Pauses of a device, over both transports | No `replaced` counted as a rejection, and a write to another's block did |
| A fence after a device had stuttered, with the new patience for handshakes | Its blocks were free within 1.1 s. No steadily slow device was tried |
| A newcomer with `evict` that claims 16 blocks every 0.25 s, on 4 or 6 devices | It stops at 256 to 304 of its 384 blocks, and at 288 to 352 with `15a72107`, in 7 runs each. By then it lets go of all that it asks for, so promise 12 gives it no more. At every 0.22 s it gets 368 |

The verdicts on changed checks come from reading. All are accepted.

| Commits | Verdict |
|---|---|
| `89280388`, `13356f55`, `a16ab402`, `32bb7678` | Stricter. The last turns an expected failure into a test, and adds two for what is left |
| `cab74080`, `828500c8`, `c247cde5`, `3b0623a8`, `41a977d4` | They add tests |
| `21533797`, `fdc01770`, `4b2903af`, `aade9448`, `72230f1d`, `bdf3a4b2`, `c634848c`, `f8c77a04`, `e8c4c292`, `72bc8010` | As strict |
| `b7730179`, `4e5d2f72`, `875a4e90` | As strict. The simulation has the same seeds, and a planted bug's search differs only in its first |
| `0b3cc231` | It runs the same tests, with 1.6 times as many at once |
| `0db70281` | As strict, but the sdist is no longer built with CMake's default generator |
| `ba0a8971` | As strict. Undefined behaviour still ends the process, and the harness knows that end. Reports lose their operands, and dynamic types are checked only in the narrow build |
| `90206a2f` | **Looser:** a test that `c247cde5` had just added no longer asserts that the sets fail, only that no value is lost |
| `289092f9`, `43316929` | **Looser** in time: evictions with no name are counted 10 s later |
| `20df361f` | It judges more restarts. **Looser** in time: a look has 3 s, not 0.3 |
| `f2b61753` | **Looser:** a kept place is rounded up to groups of 32 blocks, and a retried claim earns one too. For 2 s, that can excuse the refusal of a whole group. The manual said "retried" before, and says "32" only since this commit |

Leads left:

- If the first device that accepts the keeper is full, a drain beside one that refuses moved 30 blocks in 4 s, not 0.8. All values stayed in 9 runs. A large cache was not tried.
- By reading, a keeper takes a mended device for refusing for up to 2 s, so a drain just then could drop shared values.

## The fourth repeat

A fifth tester, who wrote none of the code, ran the same scripts and seeds once on `27143d64`, on three cores that other work shared. No later change was run.
Five recorded runs had 322 faults, 8,666 claims, 117,675 reads and writes, and 424,733 keys in calls to the cache. **They showed no violation.** Nor did 44 commands on policy or 18 rounds of faults on cached values, and no earlier find's script showed its bug.

The leads above gave three finds. None gave a wrong answer.

| Find | At `27143d64` | Without the trigger | Cause, by reading |
|---|---|---|---|
| A device's answers slow by degrees to 2.2 s, and an agent then restarts or has its links reset. Its host is fenced, against promises 8 and 10 | The claim was lost in 3 runs of 3. A build from before `32bb7678` kept it in 2 of 2, since its fences never arrived | No fence in 100 s at 1.5 or 1.9 s, or at 2.5 s with unbroken links | Agents give up a handshake after 2 s, and [managers after up to 5](bugs/a-starved-device-is-swept-late.md) |
| One device of two refuses the keeper. The other is drained during a set, and undrained. The host's shared sets go on failing beside an empty device | All failed for the 15 s watched, in 2 of 2 | All were stored with no drain, or no refusal, or if the device had been full instead | A claim passes over its favourite while it knows of no room there. The refusing device grants it, so the worker never looks again |
| One device of two is drained just after the other has stopped refusing the keeper. The drain succeeds, and drops the shared values | 0 of 30 stayed, in 4 of 4 | All stayed if the drain began 2.5 s later | The keeper believes a refusal for 2 s, and evicts on it |

Of [the two finds beside a refusing device](bugs/a-device-that-refuses-a-keeper-fails-its-sets.md#two-more-after-a-drain), the failing sets are a known issue, and the dropped values are fixed.

Workers of 0.4.0 ran through an upgrade, and then a drain of a device that was paused three times. In two runs of three, every read was right, every claim kept its bytes, and the quota and the ban held.
In the other, on busier cores, the undrain exited with 1 and one worker's last read timed out, so its claims were not judged. That was not traced. The audit passed in all three.

### After `84699978`

It mends the first find: every claim stayed in 12 runs, at six delays from 1.7 to 2.3 s. From 2.2 s the manager still logs fences, which do not arrive. Delays that vary around 2 s were not tried, and might let one through.

The whole check then ran again, two parts at a time. Five recorded runs had 311 faults, 5,580 claims, 74,370 reads and writes, and 238,186 keys. **They showed no violation.** Nor did 34 commands on policy, 18 rounds on cached values, or the earlier finds' scripts.

| Commits | Verdict, from reading |
|---|---|
| `84699978` | It adds a test |
| `67728d11` | Accepted. **Looser:** no fence or sweep is expected at 3 and 4.5 s, as the fix requires |
| `d03c93c2` | As strict: the same two waits in the other order, with 60 s for the first |
| `f363b275` | It runs the same tests, but some with deadlines now run beside unit tests |

## After the last fix

A sixth tester, who wrote none of the code, ran the same scripts and seeds once on `d046b547`, two parts at a time, on three cores that other work shared.
Five recorded runs had 302 faults, 4,415 claims, 58,865 reads and writes, and 219,518 keys. **They showed no violation.** Nor did 44 commands on policy, 18 rounds on cached values, or the earlier finds' scripts.

A drain just after a device had stopped refusing the keeper kept all 30 shared values, in 4 runs of 4. So did one that began 6 or 7 s before that device came back, in a run each.

| Commit | Verdict |
|---|---|
| `3e4a4769` | It adds a test, which passed 3 times of 3. By reading, the test would miss the bug where the drain begins over 2 s after the last refusal, but would not fail for that |
| `d046b547` | It adds a strict expected failure on the simulated clock, with the same result 20 times of 20. It shows the cause that was read from the code, not the failing sets themselves |

The upgrade from 0.4.0 ran 10 more times, and every undrain succeeded, so the earlier failure is still not traced. Nine runs passed whole.
In one, the pool was healthy, but a worker of 0.4.0 had not exited about 30 s after it was told to finish, and the run timed out. No stack was taken, and the cause is unknown.
