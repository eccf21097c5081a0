# `tenure check` named a false leak in the narrow build

Found by a run of CI on a crowded machine, in `test_under_load_it_finds_the_leaks_and_nothing_else`.

A block is called leaked if its word reads the same in every round, its worker never lists it, and the worker has no call in progress at the last answer.
A 3-bit generation comes round within a round. On overloaded cores the test's threads are often all between calls, so the last condition no longer hid that.
This cause is inferred from the counts below, with twelve runs at a time on four cores. No failing word was traced.

| Build | Rounds | Runs with a false leak |
|---|---|---|
| Release | 3 | 0 of 168 |
| Narrow | 3 | 2 of 144 |
| Narrow | 5 | 0 of 360 |

A word must now stand for five rounds. That makes the chance smaller and does not remove it: only the 32 bits of a real build do. A check that finds a leak takes 1.2 s longer. The test is unchanged.
