# Changed checks after 0.5.0

A model that wrote none of them reviewed the changes to existing checks from `5c55d99c` to `2e2bd785`. A longer wait, a retry, a filter or an excuse counts as looser.
Runs used the release build, several at a time on three crowded cores. A row that names no commit is of `5c55d99c`.

## Still looser

| Check | What it could hide | Why it stays | Judged by |
|---|---|---|---|
| `values-outlive-the-keeper`: a look has 3 s, not 0.3, and the scenario waits up to 120 s for looks | A keeper that is slow to serve after a restart | With 0.3 s back, 1 of 10 runs never judged the rule. None lost a value | Running only the keeper's restart and pause, with seeds 81 and 82. The failed run, of 81, was stalled 47% of the time. It was not traced |
| `last-blocks-granted`: a kept place is rounded up to 32 blocks, and a retried claim earns one | A false refusal of up to a group more | The old model was not the product's. Since `1b827f52` the log must show a place on that device, but not which | Reading |
| `Stage.outlast`: four faults last up to four times as long | A late fence, where the product's own waits count as stalls. The run used to fail as never judged | The cause is the excuse for stalls. Shorter faults alone would judge less | Reading |
| `Activity.NamesTheKeepersEvictionsAlsoAfterTheUserHasLeft` looks 10 s later | Evictions with no name are counted late | The product now waits for the name | Reading |
| `0846ed12`: `few_claims…` takes stalls off each wait | Slow moves on crowded cores, or while a daemon waits for its own disk | Otherwise it is stricter: a refusal needs a measured stall of 0.25 s, and `Unrefused` has its caps again | Reading |
| `205e385a`: batches have their own cores, and ten test functions run in a quiet phase | Faults that need a crowded machine. Seeded stalls replace that, but CI does not run them | No limit changed | Reading |
| `c472daf6`: a get's trips are counted only after its keeper's start, and only loads of hints in the log | Further trips in a new keeper's first get | A new keeper now writes a hint, which the old count races | Reading |
| `40b697fd`: both holders listen in `test_workers_that_ignore_defragmentation_lose_nothing` | On processes, a loss to a holder that does not listen | The old test expected the bug. `HopelessRun` has such a holder, but counts only the listener's blocks | Reading |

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
| `Cluster.start` swaps two waits; `await_every_device` moved | Hosts must still attach in 60 s; the same 5 s | Reading |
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

**Changed after this review.** `880cb756` (the simulation's witness follows the new rule for promised blocks) and `cce3812a` (another sign that a keeper has heard of a device) were read by a model that did not write them, and accepted. The first allows fewer free blocks, as the fix requires. `61962592` and `a09908d9` have had no second reader. None was run with its old bug put back.
