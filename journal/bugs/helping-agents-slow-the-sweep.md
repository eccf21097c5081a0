# Agents that helped made a sweep slower

Found by a model that tested the pool under stress.

**How it showed.** Over a link that needed 9 s for the table, two managers alone freed a host in 9.1 s. With the agents' help it took 16 to 37 s.

**Cause.** Each helper read the table from a random start, mostly parts that were already swept, and took an equal share of the link. That slowed the count, so more joined.

**Fix.** [One pass for all sweepers](../one-pass-for-all-sweepers.md). Afterwards it took 0.2 s, and the link carried 4 MiB in place of up to 482.

**Tests.** `SweepTest.MoreSweepersLoadNoMore` and `ASweeperThatComesLateFreesWhatAnotherWasGivenAndLeft`.
