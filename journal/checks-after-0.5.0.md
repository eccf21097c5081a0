# Changed checks after 0.5.0

A model that wrote none of them reviewed the changes to existing checks from `5c55d99c` to `2e2bd785`. A longer wait, a retry, a filter or an excuse counts as looser.
Runs used the release build, several at a time on three crowded cores. A row that names no commit is of `5c55d99c`. [A second review](#the-second-review) and [a third](#the-third-review) cover later changes.

## Still looser

| Check | What it could hide | Why it stays | Judged by |
|---|---|---|---|
| `values-outlive-the-keeper`: a look has 3 s, not 0.3, and the scenario waits up to 120 s for looks | A keeper that is slow to serve after a restart | With 0.3 s back, 1 of 10 runs never judged the rule. None lost a value | Running only the keeper's restart and pause, with seeds 81 and 82. The failed run, of 81, was stalled 47% of the time. It was not traced |
| `last-blocks-granted`: a kept place is rounded up to 32 blocks, and a retried claim earns one | A false refusal of up to a group more | The old model was not the product's. Since `1b827f52` the log must show a place on that device, but not which | Reading |
| `Stage.outlast`: four faults last up to four times as long | A late fence beside stalls. The run used to fail as never judged | Shorter faults alone would judge less. Since `5c072ffb` a daemon's wait in the kernel is no stall, and a run that is stalled for over half its time fails | Reading |
| `0846ed12`: `few_claims…` takes stalls off each wait | Slow moves on crowded cores, or while a daemon waits for its own disk | Otherwise it is stricter: a refusal needs a measured stall of 0.25 s, and `Unrefused` has its caps again | Running: with nothing taken off, 39, 39 and 38 claims were slow, and the bound is 50. A dozen stalls would fail it |
| `205e385a`: batches have their own cores, and ten test functions run in a quiet phase | Faults that need a crowded machine. Seeded stalls replace that, but CI does not run them | No limit changed | Reading |

## Put back

| Check | Judged by |
|---|---|
| `test_gets_go_on_hitting_while_one_host_has_yet_to_hear_of_a_removal` watches for 30 s, as the expected failure before it did, and not for 2. It still has 32 keys for that one's 64, and now delays either host | Running: both cases passed 10 times of 10. The holder's case fails on 0.5.0 |
| `test_upgrade_under_load.py` starts from 0.4.0 too, which `57b6c4be` had dropped | Running: 10 of 10, which were its nine cases and one of them again |
| The sdist's test builds with CMake's default generator, not Ninja. With a cold ccache that costs one more compilation | Running: 10 of 10. The first took 524 s, and the others 13 |

## As strict, or stricter

| Change | Verdict | Judged by |
|---|---|---|
| `rejections()` is gone; the expected failure in `bookings_test.cc` is renamed; `claim_when_free` is `when_granted` | Stricter; the same; the same | Reading |
| Five expected failures in unit tests pass, in `figures_test.cc`, `bulk_channel_test.cc`, `agent_test.cc` and `manager_test.cc` | Stricter | Reading |
| The simulation runs in parts, `next_wake` gives a plain time, and planted bugs have new first seeds | The same seeds. Each bug must still be caught, by a seed that passes without it | Reading |
| Spin has ccache, and a smaller table where a violation must be found; `deletes.pml`'s comment | The search is still exhaustive | Reading |
| Fixtures copy and compare whole buffers; Python keeps bytecode; the wheel's test has ccache | The same bytes and assertions | Reading |
| `Cluster.start` swaps two waits | Hosts must still attach in 60 s | Reading |
| `test_only_one_place_may_be_kept` has groups of 4 | As strict about the looser rule above | Reading |
| `8bc642bb`: an added device's parts are 45, 45 and 0 | As exact | Running: it fails with the old bug back |
| `2f577459`: a value shorter than LMCache's buffer misses | Stricter | Running: both fail on 0.5.0 |
| `85b5913e`: a drain says that no member took its values | Stricter | Running: it fails on 0.5.0 |
| `3f52b0b1`: of two opposed commands one may end as replaced | As strict: the one that holds must complete, in 2 counters and not 10 | Reading. It passes, but the old bug was not put back |
| `7afcd102`: a new address is one that managers dial; `FormerMemory`'s case is split in two | The old assertions stay | Reading |
| `c5ae6258`: a batch of releases is judged by all its calls | The same bounds for a whole record | Reading |
| `5e6ca271`, `f7a72796`, `51fdb5e1`, `b05a8be5`, and fixtures that moved or follow an interface | As strict | Reading |
| `57b6c4be`, `f6e05955`: the other upgrade tests | All keep 0.4.0's cases. `test_upgrade_at_the_budget.py` has none for 0.5.0 | Reading |
| `1c38c8d0`, `bba1a85b`, `aba22e3d`, `c56204b1`, `1d53ff6e`, `1b827f52`, `2b4568bc`, `8b3479dc`, `d1849cd3`, and more errands in `notes_fuzz.cc` | Stricter | Reading |

**UBSan reports again, in place of a trap.** On a thread that holds off signals a trap prints nothing, as a small program showed, so a keeper could have died of undefined behaviour unseen.

**Changed after this review.** `880cb756` (the simulation's witness follows the new rule for promised blocks) and `cce3812a` (another sign that a keeper has heard of a device) were read by a model that did not write them, and accepted. The first allows fewer free blocks, as the fix requires. Neither was run with its old bug put back.

## The second review

Another model that wrote none of them reviewed `61962592`, `a09908d9`, and `a753a8d9` to `9a878a87`. Python tests ran on two crowded cores, once each unless a row says more.
"Before" is the release build of `a753a8d9`, and "after" that of `c6031519`. No C++ test was run.

### Still looser

| Check | What it could hide | Why | Judged by |
|---|---|---|---|
| `4af7551a`: in two tests of a starved sweep the fixture does the lanes' part, in no time | Real lanes that miss the 10 s when starved. Their own test has no load, and 30 s | The simulated pool has no threads. [Two long tests](bugs/a-starved-device-sweeps-late.md) now hold real, starved lanes to the 10 s, but CI runs neither | Reading |
| `fe6654c8`: the page's counts have 30 s to show, and a device is removed only once the manager has seen its rejection | A rejection just before a removal, or a restart just after | A running user hands its counts over at intervals: with no wait, 5 of 5 stalled runs missed one. A removed device is no longer polled. [Closed users have no wait again](#put-back-later) | Running: the three old tests pass after. The two of counts fail before |
| `bd156d9d`: the audit lets a worker fence another slot of its host | Such a fence while the agent runs | The fix needs it, and the log has no contents, so it cannot show whether the agent had stopped. `grace_test.cc` checks that the device then refuses | Reading |
| `4965ce10`: a deleted value's bytes may stay for 1 s, and not 0 | A load by address in that second | The keeper wipes them, not the delete, so the old test's demand is not met. It is [an expected failure again](#put-back-later) | Running: it fails before |
| `f1274b48`: an empty heir sets and deletes a value before its keeper stops | A keeper that stops before it has begun to listen | The old setup raced that start | Running: both tests fail before |
| `a753a8d9`: tests with dozens of daemons get more cores | A slow start of 64 devices on two cores | No limit changed | Reading |

### Put back

| Check | Judged by |
|---|---|
| `bc55a4d6` replaced the test of an agent's late reconnection with a unit test. The old one did hold the agent back too long. `78b6ebde` restores it, with the manager paused | Running: it fails before. The old one fails after too. With a shorter hold, that fails before and passes after |
| A device's drain could report less than it cost, which was the bug. `123277e8` demands the exact count | Running: it fails before. The old test passed after, 20 times of 20 |
| The wipe had 30 s, and a former member's keeper was watched for 5. `dc0c53f0` gives them 1 and 30 | Running: both fail before |
| The audit let a worker fence its own slot, until `78b6ebde` | Reading |

### As strict, or stricter

| Change | Verdict | Judged by |
|---|---|---|
| `922bfbaf`: a place is ready only once the cache has left a segment | As strict, and the test was at fault: 512 free blocks need not be adjacent, and it then stopped the turnover. A whole place must now be free in the same 60 s | Reading. It passed 148 of 148 runs before, but none met the rare state, so only its author has seen that |
| `f7616616`: `tenure-bench` does not count waiting inserts as held | A heavier load. Figures of a backlog with `fill` over 1 do not compare with earlier ones | Reading |
| `61962592`: blocks past the capacity are taken under overcommit | As strict. The old setup demanded the bug, and promised blocks have their own test | Reading |
| `a09908d9`: a drain's end is held up at each request, not every fifth trip | As strict | Reading |
| `311333a3`: the fenced worker's connections end | As strict. The old test demanded the bug | Running: it passes before, and the paused worker's own test fails |
| `a3a54733`: an unnamed server says `banning` | As strict | Running: it fails before, but the lost ban was not put back |
| `4ecf64b0`: the host with a quota that must not move has yet to regain its blocks | The old case contradicted an expected failure, which now passes | Reading |
| `a8059f08`: a fuzzed answer's device is in range; `9a878a87`: a history passes over a status with no incarnation | That index comes from the asker's own connection; the checker compared `None` with a number | Reading |
| The other Python expected failures that became tests, and three drains that may now lose nothing | The same bugs, or stricter | Running: each fails before. Only read: the worker that seldom polls |
| The other C++ expected failures that became tests | The same scenes, or stricter. A removed device that stays out of reach is still an expected failure | Reading |
| `0403dd2d`, `53b22394`, `5c072ffb`, `bcb4cf06`, `437594a1` | Stricter | Reading |

## Put back later

The model that wrote these ran each new Python test five times under seeded stalls. The third review covers all but the first.

| Check | Now |
|---|---|
| `2c0f8f0d`: a server that was forced out had 60 s to stop | Since `c1d9ea50` the old case has 5 s again. The new one, in which no agent has the new address, has 12: two of an agent's rounds of 5 s, and its ticks |
| `40586546`: both sides of the ledger's equality came from one tally | With one host leaving, the count must equal the number of its values that the ledger finds gone. With two it must not exceed that. It was lower in 3 of 8 seeds, which we put down to one drain pushing out what the other had passed on, but did not trace |
| `fe6654c8`: counts had 30 s to show | The first scrape must have those of users that have closed, with a private and a shared namespace apart |
| `4965ce10`: a deleted value's bytes had 1 s | `test_a_deleted_value_cannot_be_loaded_by_its_address_at_all` pauses the keeper, and is expected to fail |
| `Activity.NamesTheKeepersEvictions…` looked 10 s later | Named evictions must show at once. Only those with no name wait |
| `c472daf6`: a new keeper's first get was not counted | It has the same bound, on the asker's own links |
| `40b697fd`: both holders listened | Another test has one that does not, beside a claim that waits, and neither may lose a block |
| `22ca9cdf`: promise 2's test retried the last blocks | With no manager it makes one last try, with no wait. With one it still has promise 9's 10 s, because of [an open bug](bugs/shares-outlast-their-rivals.md) that has its own expected failure. The first try sufficed there in 24 of 24 runs |

## The third review

A model that wrote none of them reviewed `ed6fb1c5`, and `8723b602` to `3cd946c9`. "Before" is the release build of `8723b602`. No C++ test and no long test was run.

### Still looser

| Check | What it could hide | Why | Judged by |
|---|---|---|---|
| `d245bded`: a full pool's simulated drain may lose 8 blocks and 3 values, and not none | A needless loss below that bound, which was fitted to the seeded results | Heirs no longer hold values off the devices. The counts must be true, and the hottest tenth must stay | Reading |
| `89a867c6`: three such drains on processes lose their coldest value | Nothing else. But a drain that is called off used to keep that value too | The same | Running: the case that counts fails before, as do the three that replace two expected failures |
| `db77d1f7`: the wipe after another host's clear has 10 s. The expected failure had 3 | A wipe that is seconds late | A keeper looks every 2 s, and then has 1 s, so 3 leaves no slack | Running: it fails before |
| `ed6fb1c5`: histories judge no totals of a status that leaves out a waiting device | Wrong figures of the other devices meanwhile, or a serving device that is left out | Those totals omit the device by design, and long seed 64 had broken two rules on them. Such a status's bans are now judged | Reading |
| `a70ae776`: a restarted agent's grace is at least its excuse, not equal to it | A grace that grows too much | A stopping agent lengthens it. The test has no upper bound, and could have one | Reading |
| `bd55f038`: quiet tests have eight cores, not four | A limit that is missed on four | No limit changed | Reading |

### Put back

The reviewer wrote these, and no other model has read them.

| Check | Judged by |
|---|---|
| Since `4a5f2b21`, status exits with 1 while no device serves. Histories then dropped its output, and would have taken a waiting device's answer to an old key for a refusal. They now go by the output | Running: the two short histories of copies and of managers that forget pass. No bug was planted |
| `db77d1f7` gave the wipe 30 s. It has 10 | Running: 5 of 5 under stalls |
| `test_an_idle_namespace_outlives_the_device_that_it_began_on` went on after any access to the new device's epochs, and since `4257e514` keepers load them. It waits for a change | Running: 5 of 5 under stalls |

### As strict, or stricter

| Change | Verdict | Judged by |
|---|---|---|
| `77167b88`: waits go by the output of status, not its exit code | As strict: the output comes when 0 used to. `Cluster.status` still demands 0 if a device serves | Reading |
| `24d816d6`: the backlog's tests have a manager that runs | As strict. The case with none has its own test, with 6 s in place of 31 | Reading |
| `5fe27964`: an asker changes exactly one hint, its keeper's declaration, which the test awaits first | As strict | Running: 10 of 10 under stalls. The old bug was not put back |
| `1e219e02`: the ledger's own count | Stricter. With two leavers too low a count still passes | Running: the exact cases passed 24 of 24 under stalls |
| `f8e34979`: the other rows of "Put back later" | Stricter | Running the Python tests under stalls |
| `0c294c00`: a set makes the blank device's epoch | As strict: the epoch must still be made, and the value outlive it | Reading |
| `f2d03cca`: an excuse ends at `excuse_from()` | As exact. That is the product's function, but another test holds it within 17 ms of the old value | Reading |
| `56e2145a`: a former member is shut out once the manager has seen the edit | It shows the fix. The expected failure's scene, with an edit that may precede the manager's first look, is gone | Running under stalls |
| `911a4b4d`, `998abc97`, `470750bb`: more cases, and expected failures that became tests | Stricter | Running: a case of each fails before |
| `b2f92340`, `4a5f2b21`; `26d3dd8f`, `66af8039`, `83eafcad` and other fixtures | Stricter; the same | Reading |

### Failures by chance

The new tests on processes were read for races, and run under seeded stalls, all but that of `733282b1`. Forty cases also passed under ThreadSanitizer on two cores. Two faults showed, both the product's, so their tests were left as they are.

- **A full pool's drain dropped more values while its own releases were held up.** Of 32, it dropped 1 with the leaver's link held for 0.5 s, 2 with 1.5 s and 3 with 5 s. `83eafcad` fixes that, with a test.
- **A drain could end with no counts just after its keeper's restart.** The scene of `test_a_keeper_that_restarts_in_its_drain_counts_on` showed it in 2 of 40 stalled runs. No value was lost, and the same command had the counts 2 s later. `DrainReporter` sent the inherited report only at its first tick, by when the last block could be gone. With a wait for that report, none of 60 runs showed it. A keeper now sends it as it starts, which `test_a_keeper_reports_an_inherited_drain_before_it_releases_a_block` forces.

## The fourth review

A model that wrote none of them read the checks that the third review had put back, and each test that was added or changed after `9d500b31`. It planted no old bug, so "as strict" rests on reading and on the authors' own runs.

| Change | Verdict |
|---|---|
| `c3f4fc5f`, `8292a375`, `140e0aa7` | Stricter. The wipe's 10 s are over three times what its timers take |
| `f6b738bd`, `81e3144a` | As strict, and on a made-up clock |
| `61239e34`'s expected failures | Those that are left failed in every run. A failure of their set-up would count too, as with most here |
| `a70ae776` | It was looser. Since `5e68b289` the grace is at most 60 s from the stop, and a restart leaves it exactly as it is |
| `d2e090b2`: the paused keeper is watched for 1 s, not 30 | The old bug failed the set at once. A slow machine could only hide it |
| `60a6e37f`, `67be7ff2`, `0c58ca1c`, `666333f8`, and the other expected failures that became tests | Stricter |
| `60675c57`: a device is hidden by a `/dev/shm` of its own | As strict. The old scene is now a test that passes |
| `b10b65bd`: the runbook asks from the incident's start | As strict, but see below |

### Failures by chance

Most new tests on processes ran 17 times under seeded stalls, 14 of them at once beside 12 busy loops on three cores, and twenty of them 14 times more. Most also ran with pauses of up to 3 s between their own lines. Those of `52ea7420`, `7e468898` and `4622147b` passed, or failed as expected, in 106 stalled runs. None ran under a sanitizer.

- **`test_an_empty_devices_table_is_not_read_to_drain_or_undrain_it` failed in 1 of 17 runs.** Its last step shows that a reading is noticed, but its claim could lie on the device with no wiretap. With the claim forced there it fails. It is now forced onto the other, and 30 of 30 runs passed.
- **The runbook's incident could begin within the second by which its removal is dated,** and `--since` would rightly exit with 1. That was not seen, but little more than a rotation of 1.3 s lay between them. The example now waits for a second.

The reviewer wrote those two changes and the bound, and turned the slow link's case of `LapsedFigures` into an expected failure with the same scene. No other model has read them.
