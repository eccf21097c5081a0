# One queue of tests

**The problem.** CI took 25 to 35 minutes, and tests with deadlines failed by chance beside compilers, fuzzers and clang-tidy. They also shared ports and `/dev/shm`.
The target is 15 minutes on 32 cores with warm caches.

**Built.**

- All compiling comes first. Then the tests of all four builds share one queue, in batches of twelve, on five eighths of the cores. Unit tests, the simulation and tests that compile have the rest.
- Each batch has a network namespace and a `/dev/shm` of its own.
- clang-tidy remembers each file that passed, by a hash of all that it includes.

| Step, on 32 cores | Nearly cold | Warm |
|---|---|---|
| Four builds, together | 384 s | 1 s |
| Lint, beside the fuzzers | 241 s | 126 s, after a change to the worker's headers |
| The newest Python, and the demo | 31 s | 12 s |

**The wrong guess** was that tests on real processes mostly wait. That holds in the release build, where all of them took 81 s with 64 workers. Under a sanitizer they keep 20 cores busy for about six minutes a build.
In one sample, over half of that CPU was Python's own, which runs on the sanitizer's allocator.

**Not tried:** larger batches, so that Python starts less often; and new first seeds for the planted bugs, ten of which now search for 15 to 60 s.

**CI cannot share the machine.** Beside eight other builds, its own had not ended after 20 minutes.

**Two tests for each core was too many.** With 38 batches on 20 cores, one run under TSan had 3 failures and the next had 8, nearly all of deadlines. The queue now has 14 workers there. The tests then took 26 minutes, beside compilers of idle priority.

**The plain builds now have ten workers of their own,** since they mostly wait. The tests take 18.5 minutes on a quiet machine, and all of CI 20 with warm caches. The sanitized tests take 12,600 s in all, so their 14 workers alone need 15 minutes.

**That was still too crowded,** and each full run had about two rare failures. Three things starved the tests:

- The sanitized tests alone kept their cores 95% busy.
- Linux shares cores among sessions. Each daemon had its own, but every pytest process, with its workers and proxies, shared one with the unit tests and the compilers.
- Dealing like cards put heavy neighbours at the same place in consecutive batches, so they ran together.

The unit tests and those that compile now come first. Then all builds' batches run shuffled, each in its own session, with 20 workers on all 32 cores, which are about 62% busy. **All of CI now takes 31 minutes with warm caches, twice the target.**
The three changes were not timed apart, and they did not end the rare failures. Most of those had [causes of their own](bugs/tests-that-failed-by-chance.md).

**Linking the sanitized programs at a fixed address** spares ASan's `tenure` three million relocations. Its start went from 173-207 ms of CPU to 104-134 ms, in three alternating runs. With that and [newer run times](sanitizers-and-forks.md), CI took 28 minutes.

## From 28 minutes to 15

**The wrong guess** was that scheduling had little left to give. A count of each test's CPU showed otherwise: the release build's tests on real processes use 2,300 s of CPU in 5,100 s, and start 26,600 programs.
Each build's unit tests ended in a long tail, with most cores idle.

| Change | Gain |
|---|---|
| UBSan traps. GCC gives each of its checks a descriptor, which ASan registers as a global and LSan scans at exit | `tenure` has 1 MB of data, not 86. Its start takes 47 ms of CPU, not 86 |
| [Cheaper unit tests](cheaper-unit-tests.md), with all builds' side by side, and the tests that compile beside them. A batch starts on each core that they leave | The first batches start after about 140 s, not 600 |
| A worker for each core, where there were five for eight. Python keeps its bytecode, and a new cluster's status is polled last | With the first change, the batches take about 650 s, not 1,000. These were not timed apart |

**A full run with warm caches took 904 s,** beside other work on up to five cores. From a fresh clone, with partly warm caches and before batches could start early, it took 1,197 s.

**The costs.** The cores are about 80% busy during the tests with deadlines, where they were 62%. UBSan's reports have a stack, but no operands. Its check of dynamic types cannot trap, so the narrow build has that.

| What lost | Why |
|---|---|
| Clang for the sanitized builds | One file's data was 12 times smaller, against 55 with traps, and GCC's code would go unchecked |
| No checks of globals, or none of null and alignment | Each drops a check |
| `-O2` | One file compiled a third slower. Under TSan only 8 to 15% of the samples are in our code. It was not timed |
| The simulation at idle priority beside all batches | Not tried: it would crowd them throughout |

**Two cores.** A full run there would take about three hours, and has not been made.
