# Cores for each batch of tests

**The problem.** CI failed in three of four submissions, each time on one or two of 15,000 tests. Thirty-two batches shared 32 cores that were 80% busy, so any test could be starved by its neighbours.

| What had failed | Cause | Now |
|---|---|---|
| A test lost its ports between `down` and `up` | [The harness](bugs/a-test-lost-its-ports-between-down-and-up.md) | Mended, and each batch has its own network |
| `AChildThatIsForkedInMidTransferMayDestroyTheLink` | [A double free](bugs/forked-child-freed-a-links-queue-twice.md) | Mended, with a test that forces it |
| `test_a_drained_devices_values_move…` | [Empty values missed](bugs/empty-values-miss-while-the-keeper-catches-up.md), and so did other hosts' gets after a removal | Both are mended, and the wait that excused the second is gone |
| `test_an_asker_that_stops_costs_its_holder_no_set` | [A set was refused as its room came back](bugs/set-is-refused-as-its-room-comes-back.md) | Mended, with a test that forces it |

The name of a fifth is in no record that could be read.

**Built.** Each batch gets two cores by `taskset`, and unit tests get a quarter of the machine for each build. Tests that judge a limit of under a second run last, on four cores each. Failures' logs outlast later runs. `make test-stalled` repeats tests under seeded holds of 5 to 150 ms.

**Why two.** With one, no two threads would ever run at once. With three or more, the batches' 20,000 s would take over half an hour. On two cores of its own a batch under TSan takes about as long as it did on 32 shared ones, 35 s.

**The cost.** Half as many batches run at once. Daemons size their threads by their cores, so most tests now meet fewer of them. A seed fixes the holds' lengths and order, but not what a thread is doing then.

**Two cores were too few for 64 devices under TSan.** Their manager took 53 s to catch up, and the test missed its 60. Tests with dozens of daemons now get as many cores as those that compile, with their limits unchanged. Whether 0.5.0 starts sooner on two cores was not measured.

**Four cores were too few for a history under TSan.** Its workers waited for a core for over 60% of their lives, and stalls excused 10 to 33% of a run. The quiet tests now get eight, with their limits unchanged.
