# A check for everyday work

**The problem.** `.ci/run` takes 45 minutes on 32 cores, so changes met it late, and in bulk.

**Built.** `make check` runs what a change is most likely to break:

| Step | Why |
|---|---|
| The quick linters on everything, and clang-tidy on changed sources | The quick ones take seconds. clang-tidy takes about five minutes after a change to a common header |
| All tests of the release build | Nothing cheap says which tests on real processes a change reaches |
| Changed test files under both sanitizers, and once under stalls | A new test's races and deadlines are the commonest cause of a failed gate |

Both it and the gate now start the longest batches first, by the times of earlier runs. The gate no longer repeats the history checker's 323 cases of pure Python in three more builds.

| Not done | Why |
|---|---|
| Skipping a batch that has passed with the same programs | Most failures of the gate have been rare races, which only repeats find |
| Making the ASan build narrow, in place of a narrow build | It would save about four minutes, but the tests of stored memory are left out of narrow builds, and would lose ASan |

**It takes 15.5 minutes,** where the aim was ten. That is one run on 32 cores, with three sources and one file of tests changed, and with other work beside its first two minutes. The unit tests and seeds took 3 minutes, and the tests on real processes 11. Beside a load of over 100 on 32 cores, the release build's tests on real processes took 17 minutes.
