# Hunting chance failures

**The problem.** Nearly every full run of CI had two or three failures among 14,600 tests, and they were different each time. Mending those that a run showed did not lower the rate, and a run takes half an hour.

**The wrong guess** was that the tests lacked CPU. [Giving them more](one-queue-of-tests.md) made CI half as long again, and it still failed. Most causes were orders of events that are rare on any machine.

| Way of finding them | Test runs | Failures | Minutes |
|---|---|---|---|
| Both sanitized builds on crowded cores, at a load of about 270 | 3,587 | 2, in 2 tests | 14 |
| The release build, with threads held up for at most 250 ms | 6,214, of a run that was nearly over | 15, in 6 tests | 5 |
| The same, for at most 1 s | 3,731, likewise | 28, in 18 tests | 5 |

[`stalls.py`](../tests/harness/stalls.py) does the holding. pytest starts it, and it picks a process of that test's private network, stops all or some of its threads by `ptrace`, and lets them go. Signals would not do, since the tests pause processes themselves.

Two other ways were tried:

- **Recording both sides of every comparison in an assertion,** and the time of every wait. That showed six assertions near their bounds and no wait, so it found little.
- **Reading every test,** and asking at each step whether a correct product would fail it if one thread stood still. Models did that. It found the most, though many of its finds were never seen to fail.

The causes are listed by area: [unit tests](bugs/chance-failures-of-unit-tests.md), [the cache](bugs/chance-failures-of-the-cache.md), [histories](bugs/chance-failures-of-histories.md),
[room, extents, faults and agents](bugs/chance-failures-of-room-extents-faults-and-agents.md), [commands, devices and the harness](bugs/chance-failures-of-commands-devices-and-the-harness.md), and [the binding and the benchmark](bugs/chance-failures-of-the-binding-and-the-benchmark.md).
Several were the product's, among them [a double free](bugs/forked-child-freed-a-links-queue-twice.md). **Many checks are now looser,** and [the independent check](independent-check-of-0.5.0.md#its-verdicts-on-changed-checks) says how.

| Afterwards | Test runs | Failures |
|---|---|---|
| Holds of at most 400 ms, once most changes were in | 8,380 | 4, in 3 tests, all since mended |
| Holds of at most 150 ms, at `15a72107` | 6,300 | None |

The last run's holds are shorter than any before, so it is no like-for-like comparison.

**A wait that usually takes a second, and once takes thirty, is stuck and not slow.** One such timeout was first widened. Repeating a like test 400 times then showed that managers had stopped asking a cache to pay its debt.

**One was missed by all of these.** Of three full runs afterwards, the first failed only for fixed causes, the second passed, and the third failed `test_faults_on_hosts` under TSan: the benchmark reported no ban.
A device writes a fence's cause before its barrier, and its time after. A reading in between gave the earlier fence the later one's cause. That is inferred from the code and the logs, and a unit test plays it. The benchmark now keeps the cause that it first read.
