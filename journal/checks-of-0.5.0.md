# The checks of 0.5.0

A model ran these, most on two to six cores of a crowded machine or on its idle time, so none is a measure of speed. Of the product, it wrote only the fixes for what they found.
No run lost a claim, a byte or a ban, or read a wrong byte. **Ten long histories and one seed failed, and so did both soaks at their first try,** for the causes below.

| Commit | What the product had gained |
|---|---|
| `67a66f49`, `45cfc769` | The first pass. It had no bookings or shared buffers yet |
| `124d61e3` | Every feature |
| `7c04c0f9` | Seven fixes |
| `e6035c93` | Five more: the lanes' turns, crumbs, and three for the shared cache |
| `097fd1f1` | [The fix for inserts](bugs/a-late-device-that-answers-refuses-inserts.md), which these checks found |

## The last pass

The final product is `d046b547`. Since `fd12ad42` it has gained [a lower limit on managers' patience](bugs/a-starved-device-is-swept-late.md), and a fix for drains beside a device that refuses a keeper.

| Check | Commit | Result |
|---|---|---|
| `soak.toml`, for 30 minutes at its full rate, beside the other soak | `fd12ad42` | Every promise held, with 191,000 operations/s, 424 fences and 1,398 million records. Fence to free took at most 3.3 s. Claim p99 was 17 ms, but **10 s in the middle phase,** which was not traced. 32,783 calls went unanswered, and 0.45% of claims were refused with room |
| `soak-full.toml` with reserves, likewise | `fd12ad42` | Every promise held, with 97,000 inserts/s, 422 fences and 763 million records. Fence to free took at most 3.3 s, and take p99 was 1.8 ms |
| The long models | `e8c4c292` | All 32 cases passed |
| The 228 lighter scripts of earlier bugs | `fd12ad42` | 227 passed. `offer_bodies_escape_the_budget` failed, as it does [with its old handshake](#the-scripts-of-earlier-bugs) |

## The earlier long runs

| Check | Commit | Result |
|---|---|---|
| The long models | `7c04c0f9` | All 31 cases passed |
| The simulation, seeds 20,001 to 60,000 | `45cfc769` | None failed |
| Seeds 60,001 to 115,000 | `124d61e3` | None failed |
| Seeds 115,001 to 130,000, and on to 135,000 | `7c04c0f9`, `e6035c93` | None failed |
| Seeds 1 to 20,000 and 135,001 to 145,000, those that once failed, and the quick planted bugs | `097fd1f1` | None failed, and each bug was caught |
| Seeds 1 to 200,000 | `097fd1f1` | **One failed,** by [a fault of the check](bugs/the-simulation-forgets-stamps-at-a-second-join.md), since mended |
| The long fault tests, and placement | `7c04c0f9` | All 41 passed. The 35 in `tests/faults` passed again at `097fd1f1` |
| `workloads/faults` but for `largest`, over TCP and shared memory, at 20,000 operations/s for 200,000 | `124d61e3` | All 12 passed. Fence to free took at most 0.7 s |
| The long tests in `tests/links` | `124d61e3` | All 9 passed. The five of an ailing device passed again at `097fd1f1` |
| The long history, 17 of its 36 clusters | `67a66f49`, `45cfc769` | They passed, and were not run again |
| 13 others | `124d61e3` | 9 passed |
| The last 6 | `7c04c0f9` | 5 passed |
| All 36 again, 16 at a time, stopped after ten minutes | `097fd1f1` | 18 passed, and 17 had not ended. **Seed 61 broke `full-means-full` and `last-blocks-granted`,** which 63 and 64 had broken. It was [a bug, since mended](bugs/a-pause-does-not-end-steady-demand.md) |
| 15 of the 36, three at a time, with [mended checks](bugs/chance-failures-of-histories.md) | `a669f651` | 12 passed, among them seeds 21, 25, 61, 64 and 113. **Seeds 62 and 63 failed** with the signs of that bug, and 63 also showed two faults of the check. **Seed 81** never judged `values-outlive-the-keeper`, probably because it was starved |
| All 36, six at a time, stopped after 25 minutes | `15a72107` | 23 passed, and 12 had not ended or begun. **Seed 64 broke `full-means-full`,** with the signs of that bug |
| Those 12 | `ab55d306`, and the two of shares with the next fix | All passed |
| The brim's seeds 61 to 64, 14 runs, with [the fix for steady demand](bugs/a-pause-does-not-end-steady-demand.md) | `13356f55`, or that fix on `ab55d306` | 13 passed. **Seed 63 failed once,** by [a fault of the check](bugs/chance-failures-of-histories.md), since mended |
| Seeds 1 to 200,000 | `9d37abc9` | None failed |
| The long tests of `tests/faults` and of upgrades | `15a72107` | All 49 passed |
| `soak.toml`, for 30 minutes at 8,000 operations/s for 200,000 | `124d61e3` | **Failed:** 4 of 408 fences broke promise 4. Its 43 million records had no other violation, leak or healthy host fenced |
| `soak-full.toml` with reserves, for 30 minutes at 3,000 inserts/s for 100,000 | `124d61e3` | **Failed:** 15 of 403 fences broke promise 4. Its 34 million records had nothing else |
| Both soaks again, for 30 minutes at those rates | `097fd1f1` | Both passed, with 424 and 422 fences, and 47 and 36 million records. Fence to free took at most 8.2 and 5.6 s |
| Both soaks for 450 s, at 10,000 and 4,000 a second, without reserves | `45cfc769` | Both passed. Fence to free took at most 3.3 s |
| The examples with a real model | `45cfc769` | Both passed |

**Not run then:** the long form of `--many-devices`, and any soak or fault workload at its full rate.
`largest` was stopped after four minutes, in which its 1,024 agents on four cores had made half of their attachments. Such a start is [a known issue](../docs/known-issues.md#overload-and-scale).

### The soaks

For seven minutes two histories ran on the soaks' six cores, which was a mistake. Each soak then had about one core where it needed two, and its claims took up to 38 s.
Every late fence lies in those minutes, and the slowest took 47 s to free. In the one case that was read, a manager needed 2 to 10 s for 4,096 blocks, and 4 s to connect.
In the 19 minutes that followed, no fence took over 4 s. A first start, as starved, was stopped after a minute.

Nothing was mended for the second try, in which each soak shared four cores with the tests. It too was starved at times: its claims' p99 was 3.2 and 8.8 s, 26,462 and 45,110 calls went unanswered,
1,393 and 317 claims were refused with room, and 47 and 64,234 accesses failed. So it shows that the promises held, and says nothing of speed.

### The histories that failed

This is what was known at first. The checks of 63, 64 and 21 have since been [mended](bugs/chance-failures-of-histories.md).

| Seed | What failed | Cause |
|---|---|---|
| 25 | `refusals-are-prompt`, by 0.14 s | [A bug, since mended](bugs/a-quotas-refusal-waits-for-a-silent-device.md), whose code 0.4.0 has too |
| 63 | `full-means-full`, within 13 ms of another host's release of 128 blocks | A share refused a host that was below an even share. See below |
| 64 | `last-blocks-granted`, 44 times. The three that it shows had 15 of 65,536 blocks free, and those refusals ended 0.3 s after the rivals had stopped | The same |
| 21 | `who-names-the-holder`, once | The test's proxy stalled for 1.06 of the call's 1.08 s, and `who` rightly said that the device did not answer. The check does not excuse a stall |
| 113 | No rule was broken, but two about copies were never judged | Probably stalls, which took 28% of the time. The history was not kept |
| 21 and 91, in the first pass | `metrics-count-calls` and `totals-add-up` | Faults of the check: [one](bugs/the-history-check-blamed-a-shared-scrape.md) and [the other](bugs/the-history-check-missed-a-waiting-drain.md). Neither recurred |
| 23 and 52, in the first pass | Some rules were never judged | Probably stalls. Both have passed since |

[The rules](../docs/contributors/room.md#when-a-claim-may-be-refused) let a share bind such a host while another like it has steady demand, and `refusals-have-grounds` passed. The two checks never allow that, since the workload pauses for 0.5 s in every 2.
But one worker goes on through each pause, and both failures came within 2 s of the moment when such a worker would turn steady if its next pause went unseen. Records that are 250 ms apart can show that pause as under 0.3 s.
This is inferred: the history does not have the workers' flags. The rule is as in 0.4.0. **Wrong guess:** that a waiting claim had bridged the pause. In seed 61, one did.

## The upgrade

`test_upgrade_under_load.py` follows the changelog's steps on a busy pool of 0.4.0 that is larger than its memory, without overcommit. Old workers claim, take, hand over and cache throughout.
Its nine cases, by hand and under `up`, lost no claim, byte, value, ban or log record. It fails if a device's log is wiped on the way. What 0.1.0 to 0.3.0 stored opens, and the usual tests cover 0.4.0.
All 14 long tests of `tests/release` passed at `7c04c0f9`, and again at `e6035c93` and `097fd1f1`.

At `8b7cca6a` one case had failed in 2 of 7 runs. The one whose cause was recorded was a give refused for quota, with the claim left at the giver. A quota is split by the devices' capacities, and the first upgraded device has far less
than one that still grants its whole size. So the receiver's allotment there needed a move, for which a give is documented to be refused once. The test now repeats such a give.

A worker of 0.2.0 was refused, but told that the device did not answer. [The agent now tells it to upgrade](old-programs.md).

## The scripts of earlier bugs

Of 257, run at `7c04c0f9`:

| Scripts | Outcome |
|---|---|
| 244 | Passed at once |
| The three of promise 4 and of a slow device | Passed at once, at `e6035c93` |
| `short_stall_refuses_an_evicting_insert` | [A bug](bugs/a-late-device-that-answers-refuses-inserts.md), now fixed |
| `quota_moves_to_a_device_with_no_run`, `reserve_never_moves_quota_parts` | They claim before their host is attached to every device. In 45 starts like the first's, the 41 that were fully attached were granted, and the other 4 refused. Both pass once they wait for that |
| `offer_bodies_escape_the_budget`, `worker_can_grant_endless_grace` | They speak the handshake of 0.2.0. Both pass with today's |
| `cloned_worker_shares_its_blocks` | Passes with today's library. Its second half uses that of 0.2.0, which is refused |
| `first_cache_keeps_backing_memory` | Its premise is gone: a claim that is not backed is refused. `test_an_idle_cache_that_has_all_the_memory_yields_to_another_host` replaces it |
| `removed_device_seeds_an_old_policy` | It removes a device with one manager of two, which a quorum forbids. `test_a_removed_device_that_never_restarted_lifts_no_ban` replaces it |
| `quota_needs_a_manager` | Fails, as a known issue |

Three ran only in the first pass, and passed: `polls_of_800_hosts_wait_for_buffers`, which needs 16 cores, and the two that build the binding. That pass found [one more bug](bugs/release-calls-an-obeyed-tag-unknown.md), now fixed.
Its count of foreign bytes found none in 6,227 hits or in any miss. The trial of overload was not run.

**Wrong guesses.** In the first pass, two starved scripts said that a confirmed give was destroyed. Their accepts had timed out, and the status showed the blocks on offer.
**A mistake.** Two scripts then ended without stopping their clusters, and about 1,100 agents ran on for an hour. In this pass each script had its own namespace of processes, which ended with it.

## The known issues

The list was compared with the expected failures both ways, and with the pages of [bugs](bugs). Every expected failure had its entry. Three cases had no test, and now have one: a device that was removed by force,
two servers at one address, and a dead worker's half-made offer. One bug was not listed: such an offer can wait for its deadline.

These are left in those pages, and count as limits and not as bugs:

- A device that is silent for 500 ms counts as full, and a claim waits only 0.8 s for its quota to move. `tenure status` calls a device unreachable after 1 s of silence, and a change that is hindered past its timeout fails.
- Offers' bodies count against no budget, and a device does not divide a cgroup with another pool's.
- An error about a silent device may give another device's cause, with that one's address. Under SGLang, the pages after the first batch that misses count as no misses.

## Changed checks

[The earlier review](bugs/checks-that-are-weaker.md) goes up to `5ccc1f08`, and this one up to `a7467374`.

| Change | Verdict |
|---|---|
| `50c41a0b`, a stall of 250 ms for 200 | **Weaker, and put back** to 201 ms, just past the limit |
| `e19c9915`, bare sockets without sanitizers | **Weaker, and put back** for AddressSanitizer. Only ThreadSanitizer had a reason |
| `7fbce91a`, a reserve of 150 for 40 | The premise went: a seldom used reserve is refilled less often. The old bound, of 100 ms of takes, still holds a busy one |
| `563268d1`, crumbs and rest on many devices | No pool that was simulated before gets an allowance. Beyond three devices, the crumbs allow more than promise 12 does |
| `2246e0f7`, two tests of the benchmark | The absent host is judged as before. One test left the sanitizers, where another still writes and reads whole values |
| `0a8309a5`, 60 s for a release | It no longer bounds the time to release 640,000 blocks, which was not its subject |
| `c2ad847a`, an untouched buffer | As strict: no other value's byte passes, and it demands the fence that explains it |
| `db58d473`, a paused bystander | As strict |
| `2130bedd`, `80285e2c`, `6c2e2e69`, `411cfbb5` | As strict |
| `baae1abb`, `30d8d4a1`, `99b3bf51`, `624d35a4` | Stricter |
| `44b7900a`, a reserve of 64 in the test of a debt | As strict about the debt. The test no longer covers a reserve that sizes itself |
| `9066c6fa`, a shared delete | Stricter. The case that wiped every device had a wrong premise |
| `8d1d6946`, idle links | The tests went with their code |
| `77a4df8d`, `934dbd4d`, `1a31edcd`, `b539fc82`, `59420e62`, `13140591`, the changes for bookings, and the renaming in `dbe51e0a` | As strict |
| The two mended checks of the history, above | Each allows a little more. [The independent check](independent-check-of-0.5.0.md) accepted them, and has the later changes |

The fix of [a close that never returned](bugs/close-never-returns.md) is right by reading. It still has no test, but the mistake no longer compiles.
