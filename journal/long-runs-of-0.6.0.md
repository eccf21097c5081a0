# The long runs of 0.6.0

None had run whole since the redesigns that followed 0.5.1. These had 80 minutes and six cores of a crowded machine, so none is a measure of speed, and [much did not run](#what-did-not-run).
All used the release build. *Early* is the product before the last changes to floors and heirs. *Late* has most of those, and the fix below. None ran on the released commit itself.

They found one bug: [an heir on a slow link lost every value](bugs/an-heir-on-a-slow-link-gave-up-its-parcels.md). They also found [a wrong test](bugs/the-ledgers-heir-with-room-had-none.md), and [a refusal that is not explained](#the-refusal-at-the-brim).

| Check | Product | Result |
|---|---|---|
| Earlier testers' cases | Early, and late for two | 352 of 383 passed at once. [The other 31](#the-cases-that-failed) show no regression, but one could not be judged |
| The long tests of faults, commands, room and the examples, and upgrades under load | Early | 55 of 56 passed. The other was the heir's bug, and passes since |
| The long upgrades from 0.5.0 and `ce9eb04` | Early | All 5 passed |
| The drains' ledger | Early | 218 of 224 passed. The other six pass with the mended test |
| `workloads/faults`, but for `largest` | Late | 11 of 12 passed. In `tcp-stalls` the overloaded benchmark asked for nothing in its last phase. It had no violation, and passed a second run |
| Both soaks in their short form, 7.5 minutes on one starved core | Late | 78 and 72 fences, all free within 3.4 and 5.3 s. Both passed |
| Busy links | Late | The 8 that ran passed |
| The long history | 14 early, 5 late | 17 of 19 clusters passed. Seed 61 broke `full-means-full`. Seed 91 broke nothing, but never judged `removed-device-is-gone`, which seed 92 did |
| The long model | Early | All 33 cases hold |
| Placement, `Whole/*` | Early | All 11 passed |
| The simulation | Early | Seeds 20,001 to 40,000 passed |

Five histories at once on those cores stalled for 51 to 86% of the time, which the test refuses. Three at once stalled for up to 7%.

## The refusal at the brim

Seed 61 broke `full-means-full` in two runs of three, once with no stalls. Both times it was at the same point of the faults: about 4.6 s after a ban ended, with one of two managers paused.
A host that held under 200 of 4,096 blocks was refused about 40 free ones, as "kept for another claim". In the run without stalls that was 14 of 22,893 refusals. Nothing was lost, and `refusals-have-grounds` held.

Such a host gives way only to steady demand, and by the tapes no worker had any. Both times a rich host's claim of 20 blocks had just waited for 0.2 s, where 0.25 s counts as steady. That is a lead, and no more:
the third run, which logged each placed claim, passed. The seed was not run on 0.5.1, but [0.5.0 had a failure like it](bugs/a-pause-does-not-end-steady-demand.md).

## The cases that failed

| Cases | Why | What shows the promise |
|---|---|---|
| 13 | They ran eight at a time, some with hundreds of daemons | Each passed unchanged in a run of its own |
| 1 | It needs a newer Python's headers | It passed with those of 3.14 |
| 2 | Known issues: a quota's parts with no manager, and claims of 1 GiB | |
| 5 | Their own clients speak a handshake or a version from before 0.5.1 | Each passed once it spoke the present one |
| The largest epoch | The same, and no program makes an epoch now | `Letters.AHintNamesItsWriterAnEpochNeverFallsAndBothOutliveTheServer` |
| A cloned worker, and a second server in an upgrade | They use programs older than 0.5.1 | Both passed with 0.5.1 in that place |
| `--since` after 0.5.0 removed a device | The same | `test_a_removal_with_no_time_fails_since_until_it_is_given_one` |
| Small writes of 0.4.0 | The same | `test_blocks_beyond_the_capacity_stay_and_count_for_what_they_have_written`, which has no upgrade |
| A manager that returns after a move | `device move` is gone | `test_a_managers_old_disk_undoes_neither_a_replacement_nor_a_later_ban` |
| `--since` with a copied log | The same | `test_a_time_is_not_whole_by_an_earlier_copy_of_a_removed_devices_log` |
| The audit after a move | The same | No test was found that audits a replaced server's own log |
| The first cache keeps the backing memory | Its first claim is refused, in 0.5.1 too, since devices grant only what they can back | It passed once that claim waited |
| The polls of 1,024 hosts | Its pool does not get going on six cores, nor does that of 0.5.1 | **Not judged** |

Those tests were matched by name, and not compared line by line. Three of the passes say nothing. One case skips itself without LMCache, and one passes because `device move` is refused.
The third has the old handshake, and passed with the present one too.

## What did not run

- Both soaks at their full length and rate, and `workloads/faults/largest.toml`.
- 20 of the 39 long histories. Each kind of scenario ran at least once.
- The simulation's seeds above 40,000, its 5,000 seeds on many devices, and the long planted bugs. The first two were stopped unfinished. The cache's long simulation was no part of these runs.
- The test of busy links in which a fifth of 256 hosts reboot.
- Three long tests of upgrades, from `6871616` and `a4be0d3`.
- All that needs an emulated machine: three tests of the units, and four cases. The case of `pip install` beside conda's PyTorch.
- Any long test under a sanitizer or in the narrow build, but for the one case that needs narrow generations.
