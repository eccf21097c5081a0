# Changed checks after 0.5.1

These verdicts are by a model that did not write those checks. It read the changes to existing checks since `b028f475`. A longer wait, a retry, a filter or an excuse counts as looser.
Runs used the release build on four crowded cores. It planted no old bug, so "as strict" rests on reading. It wrote what is under "Put back", which no other model has read.

## Put back

| Check | What had become looser | Now |
|---|---|---|
| The drains' ledger, with small values | Any value of a leaving host could go, whatever its age | A lone drain may drop under 2 blocks and a value ahead of older ones. The strict rule is the two expected failures below |
| `will_test.cc`: no value is dropped while heirs have room | Deleted with the copies. A known issue said so, but had no test | `test_heirs_that_have_room_only_together_get_every_value` is expected to fail. It drops 1 of 209, and passes on 0.5.1 |
| `will_test.cc`: an heir gives up only values older than those it gets | Its replacements had one value to a block | `test_an_heir_at_its_quota_ends_with_the_newest_values…` is expected to fail, and is a new known issue. Of 4 hot, 8 warm and 4 cold values the heir keeps 4, 0 and 4. On 0.5.1 it keeps 4, 4 and 0 |
| `test_an_heir_that_has_yet_to_hear_of_its_own_drain_evicts_nothing` | Chance chose the first heir, so the drained one might get no parcel | It has the fewest blocks, by more than chance adds |
| The quick start's cache | 400 of 512 blocks is 78%, and 7,000 of 8,192 was 85% | 440. It held 502 or 503 in five runs |
| An old server that returns with no manager | Any error of one call within 15 s passed | It must also answer, and is watched for 30 s as before |
| A manager with an old file; an audit through a replacement | Any mention of that manager; any list with that device | The exact complaint; the exact list |

## Still looser

| Check | What it could hide | Why it stays |
|---|---|---|
| The ledger with small values: an heir may leave 2 blocks and a value unused, and with two leavers ages are not judged | Needless losses beside tight capacities | Only whole blocks move. Heirs left up to 0.63 blocks unused, where 0.31 was the bound. With two leavers up to 5.8 blocks of values went ahead of older ones. A bound would only be fitted to that. With whole blocks the rule on ages is unchanged |
| The ledger: a device's drain may count evictions where no heir has room | A needless eviction in those seeds | It now counts everybody's. `test_device_drains.py` has exact counts |
| `Spare.replace`, and one test of `test_half_way.py`, repeat `device remove` until it succeeds | A removal that fails for no good reason | It has no `--timeout`, as `device move` had, and the runbook says to run it again. The first try sufficed in 5 of 5 runs |
| An old server that nobody can tell of its removal need not stop | Nothing: it is a known issue, with an expected failure | The promise is that no block number has two holders, which is tested in more cases than before |
| `test_it_waits_for_that_room_though_the_offers_pause` deletes a value first | An eviction at the very edge | The heir may be given a 17th block for 16 places. With no delete it passed once, but that is a race |
| A cut link's return: hints' CASes miss, where the keeper's whole link was frozen | Misses while that link is frozen. The old scene still has them | A holder that cannot be asked misses by design |
| What 0.5.0 stored opens: a long test now | A fault with files that only it wrote | So are all earlier releases but 0.4.0, and unit tests open its samples |

Two promises are narrower by design. A shared `clear` needs every member's keeper, where it needed only the devices. And users of 0.5.1 cannot use the shared cache on upgraded devices, so two tests of that became tests of this release's users.

## As strict, or stricter

| Changes | Verdict |
|---|---|
| Drains of a full pool; their counts; traps on a manifest in place of an heir's store | Stricter: no value may go. A held get no longer holds up the drain, and must still get its whole value |
| Clears, and `clear.pml` for `epochs.pml`; `leave.pml` for the bequest in `deletes.pml` | The same assertions, without waits for epochs. The models were only compared by their rules |
| Membership | Each scene of an end or an old file stays, with a command where an edit readmitted. The upgrade has more cases |
| Two servers | Each scene that does not need `device move` stays. `FormerMemory`'s random faults keep their seed |
| Tests of programs before 0.5.1 | Replaced by tests of their refusal |
| `ServerTest.AClientThatDoesNotRead…` with noise | As strict: zeros were packed, and filled no buffer |
| `test_a_drain_moves_values_to_one_device`, split in two | The device's case is unchanged. A host's drain stores nothing now, so the heir must load the very blocks that were written |
| `test_moving_capacity.py` waits 1 s in the dip | As strict. The wait only makes sure that the keeper sees the dip, and the recovery is judged as before |
| `run_tests.py`, and `test_checker.py` in one build | The same tests. Heavy batches always have eight cores |

## The seven that the last journal omitted

| Commit | What passed | Verdict |
|---|---|---|
| `ffe34d11` | One fence forgave every open deadline of the audit | It merely excused. Mended in `5233766b`: the clock only stands until that server is in use again |
| `ffe34d11` | In the benchmark, a reboot explains a late fence of the incarnation that it killed | Right. The check asks whether a healthy host was fenced, and that one is dead. The delay is still reported, and histories bound it |
| `5c55d99c` | The audit skips `replaced` records | Right. The gate refuses such a CAS before it runs. Had it changed a word, that block's next record would disagree with the audit |
| `0846ed12` | 5,000 claims within a quota, not 20,000 | **Put back.** Fewer than 50 of the 20,000 may be slow, where once 200 could. In two runs 40 and 39 were, before stalls were taken off |
| `bd156d9d` | Promise 7 got an exception of 5 s for a stopped agent's last worker | **Put back.** It merely excused. It is a known issue again, and `test_so_is_the_last_worker_of_its_host` is expected to fail |
| `e0559685` | A device that is not rejoined in 500 ms counts as full | Right. Before, it counted as full at once, and no page said so. A silent device has the same rule, and a test holds both sides of the limit |
| `53b22394` | Waste may cost a 16th of a share | Right. No claim can use those blocks. That commit made the simulation's allowance smaller, and an expected failure pass |

**The brim's kept place** is documented, in whole groups, so some excuse must stay. But the check took the place to be wherever most blocks were free, since the log does not say where it is.
The stage now reads that word from the device's memory every 2 ms, and only a place that it saw counts. After a gap of 20 ms the old rule applies.
In one history of 50 s, which passed, it was blind for 1% of the time. The excuse was smaller for each of the 36 judgements that had one.

## A failure by chance

At `28e04a15` the ledger's case `small-2-2` failed in 6 of 36 runs. The fault is the product's, so the test was left as it is.
A host whose drain began just as it was moving blocks off a drained device evicted its oldest value, though an heir had room for all. The device's drain counted it, and the host's did not. [It has been mended](bugs/a-drained-heir-evicted-for-a-set.md).

## Open bugs with no expected failure

Every expected failure was run. Each in Python failed at the line that states its bug. Those in C++ each wrap one comparison. These have none:

- A stale `share_cache = false` ends a membership. An ordinary test demands just that, since the opposite error lets a former member in.
- A former member's keeper holds up deletes, which an ordinary test demands too. For clears there is now an expected failure.
- LMCache's keys and other engines' LoRA adapters. Only RoPE scaling has one.
- The known issues' last group.

## After that review

These had no second reader.

- The planted bug `older_copy_waits_for_no_milestone` is now caught by a unit test. Only simulated devices of 0.4.0 let a worker in before its agent had testified, and without them some thousands of seeds did not show it.
- `test_an_heir_evicts_nothing_for_a_value_that_another_host_has_cleared` accepts a drain that prints no counts, as it does when the keeper has already freed its only block.
- Tests that run an earlier release's programs are skipped in the narrow build, whose table words those cannot read.
- Under ASan, a simulated program stops taking turns as it exits, before the check for leaks. That check yields while it has the heap locked, and a third of one seed's runs hung.

## A second review

Another model read those four, the planted bugs' new seeds, and the changes to checks since `3167658d`. It ran nothing, so every verdict rests on reading.

| Change | Verdict |
|---|---|
| The brim excuses a place for each worker whose run waits | Looser, as managers now keep several. It also counted one place once for each waiter, which hid wrong refusals. **Mended:** a free block is excused once |
| Deletes of values that are being moved, with the host kept within its share | Looser: no move paid a debt. **Put back** as a second case, in which hot values may miss, since a slow keeper pays by whole blocks. The docs now say so, and a test on a quiet machine demands those hits |
| Three tests of the rules that growth orders replace | `growth_test.cc` has their promises, with the same 15 ms and the same race. It allowed twice the documented spare blocks. **Put back** |
| The line's tests, for a bound on passes in place of weights | **Still looser**, though no release had the rule by weight. A busy host may wait 2.5 times as long as the rest, not 1.5, and a light one 440 µs, not 400. One that makes call after call had lost its bound of 400 µs, and now has 8 ms |
| The keeper's refusal of a user of 0.3.0 | Deleted with its mechanism. Devices refuse such workers, but no test now shows what that user sees |
| Departures across a cut; clears and deletes beside a former member; runs beside a cache; a newcomer in an overload; a burst's backlog | Stricter. Expected failures must now pass, no value may go where 3 or 8 could, and no keeper is restarted |
| The overload with 68,000 packets a second, not 80,000 | As strict: the same limits with less supply. The old load was no overload any more |
| Played workloads: a pool is contested from its first victim, and listeners release every claim that is named | The limits stand, and the benchmark's listeners do the same. The mean of 99.2% held keeps its old samples, but more of them could dilute a dip. That was not measured, and up to 2% does lie spare |
| Homes by a hash; kept pages, and their two planted bugs; bids for copies; a larger read that opens the trunk; clearings in the list of unmarked blocks; news in simulated networks | As strict. An idle link is woken only for requests, by design |
| `older_copy_waits_for_no_milestone` | The bug is still caught, on both sides of the second. The simulation no longer shows its harm |
| A drain with no counts; no old programs in the narrow build; the check for leaks; new seeds | As strict. The heir must still keep its value, the other builds run those programs, leaks are still checked, and a seed is only tried first |

These promises are narrower:

- A shared namespace gets 95% of one LRU's hits, or 85% on small hosts. The docs had said that it matches, which held only for even loads.
- A run is granted about 0.2 s after its place's listeners have answered, where it was about at once.
- A dropped claim may wait 250 ms for a refill that leaves with small writes, where it was 125 ms.
- The account with the least time no longer always goes next on a lane.

With over 1 GiB left, `cache leave` still judges ages by whole blocks. That is a known issue, but it has no expected failure any more.

## A third review

Another model read the changes to checks from `074515f3` to `a22be7f1`. One new excuse was too wide. Verdicts rest on reading, unless they name a run.

| Change | Verdict |
|---|---|
| `HeldGet`'s buffer is in parts of 1 KiB | Looser: no fault test had bytes that are received in place. **Put back** as `test_faults_in_a_receive.py`, which stops a reply half way, with the same five faults and a broken link. It also looks for the next value's bytes on the wire. Five of its six cases fail if a missed value is not zeroed. It has one device, and had no second reader |
| Letters end with a pass that misses, not with a part that is cut short; both fuzzers | As strict. Each way to end is still tested, and the fuzzer holds loads by pass to the same rules. The fuzzer of answers no longer sets a letter's bytes to come, since that field is gone |
| A remote hit's letters: 1, 3 or 1 by size, where it was 1 | Looser, with reason: 256 values of 1,000 bytes now come in three short letters. The counts are exact, and the asker still sends one |
| A fenced heir's own value must go, where its count had to be 0 | As strict. That was only a wait, for a state that lasted a moment. The drain's counts are judged as before |
| The load meter's loads, moved up by a quarter of a core | As strict for the new threshold, on both sides of it |
| `figures_test.cc` and `fair_share_test.cc`, for accessors that are gone | As strict. They changed in the product's own commit, `2948ab35` |
| The cache's ledger excuses misses of values that may have expired | Only in a namespace with a greatest age, so older runs are judged as before. It was wider than the promise: after any move it excused every miss there. **Mended,** with no second reader: only by the time that hand-overs took. No value was missing in 400 seeds with `--rules` |
| Placement: one function divides workloads; stalls and pauses; a stall is no queue time | The same workloads and limits. Only new tests have stalls. The limits of the test of starved devices were chosen after a first guess had failed, so they guard a gain and prove no target |
| An insert in an outage may end the small victims that it needs | Looser, with reason: the limit took two victims to be enough, where the scene's own claims of one block made that false. Only victims short of the insert's size, on one device, are excused. An insert that may end none still may not |
| The planted bugs' new seeds | As strict. No bug changed, nor what must catch it, and a seed is only tried first |
| Simulated devices know which workers are connected | Right: servers do |
| `Child.StopsEvenWhenPaused` | Deleted with a function that nothing else called |
| The ledger's file; the plug-ins' patched calls; a manifest's length; namespaces in the tests of metrics and defaults | The same assertions, on more cases |

These promises are narrower:

- With no manager, shares refuse nothing after 0.5 s, but a worker may evict to keep to its share for 2 s. With a manager whose figures do not reach it, that is up to 30 s. Promise 12's exact form is unchanged.
- A get of another host's large values takes four round trips, not three.
- A shared value counts twice towards a host's 16,777,215 values.
- Equal hosts' reserves have a lower cap: 10 blocks in the manual's example, not 12.
- A refusal for a share may first wait 20 ms for figures.

The new process tests of namespaces, prefixes, remote hits, cold members and the monitor were read for races, and none was found.
Most were run under two seeds of stalls in the release build. With the monitor's, they were run under one or two more with the TSan build of `ec50c20b`, three runs at once on two cores. None failed.
The new fault test passed under three seeds, and two under TSan.

One of those 400 seeds failed another check, and was not traced. In seed 213, at `6cb45069`, a drain that had room and met no fault counted six values as dropped out of reach.
Seed 902 later showed the same count, and [that bug has been mended](bugs/heir-that-leaves-quickly-counts-as-lost.md). That it was also the cause in seed 213 is not confirmed.

`241d016c` came after that review, and had another reader. It is looser with good reason: an insert of five blocks that finds claims of 1, 1, 1, 1 and 3 must end all five, and only the victims that make up its size are excused.

## A fourth review, for the release

A model that wrote none of them read the last changes to checks, and the manual's rewritten examples, which are tests too. Every verdict rests on reading.

| Change | Verdict |
|---|---|
| Hot values may go if the keeper logs that moving freed no block for 0.2 s | Looser, with reason: the reference says so. The excuse is the keeper's own word, but one test still demands that moves paid for some blocks. That comparison could read the log too early. **Mended** |
| With a debt, a delete's answer is compared with a touch just before it | Looser, with the same reason. With no debt every value must still be there |
| A paused giver hears a fresh bid before its refusal | **It avoids a fault:** bids do not age. That is a known issue now, and the old scene is a long test that is expected to fail |
| In two tests of drains with no block to spare, a bystander closes first, or has used up its quota | **They avoid a fault:** its record costs a moving cache a block, though there is room. That is a known issue now, with no test |
| `restart_full_heir` sets a quota across the restart | **It avoids a fault:** the next keeper knows no capacity until its user is back. That is a known issue now, with no test. The counts are judged as before |
| The manual's examples | Looser. Most caches wait 10 s or more, not 1 s. The runbook's staged faults are gone, and the claim that other tests stage each was not checked. The quick start's bound of 440 blocks is a test of its own |
| `await_loss`, `await_listening` | As strict. Both only wait, and the counts are judged as in 0.5.1, where three of that file's tests were expected to fail |
| An heir's keeper is paused before its user closes; a doubt is tested once the keeper is on the roll; a second heir starts before the drain; a keeper or a command is paused while a command runs | As strict. Each test raced with its own set-up, and no assertion changed |
| The ledger's heir has the room that the test assumes | As strict: no value may be gone. The cases with odd seeds still have full heirs |
| A keeper is stopped before its log is counted; the page is read in the script that changes it; the far device is chosen by what the wait saw; tests that read a page follow it | As strict |
| An erase of a moving value must say that it was there; the links of pages beside the code | Stricter |

It also read the product's last changes and the new tests, for faults and for failures by chance. Two examples gave a holder only 1 s to answer, and now give it longer. It found no fault in the product.
One cost is not in the manual: an heir's accept keeps its doubled timeout, so after three slow surveys it looks for an absent offer for 31 s, where it was 3 s.
