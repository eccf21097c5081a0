# Chance failures of the unit tests

The tests with real threads were read, and run with a preloaded library that sleeps at random around system calls.

| Test | Cause | Fix | |
|---|---|---|---|
| `AChildThatIsForkedInMidTransferMayDestroyTheLink` | [A double free](forked-child-freed-a-links-queue-twice.md) | Mended | Seen |
| Any that forks beside threads | [The sanitizers' own locks](../sanitizers-and-forks.md) | Newer run times | Seen |
| `StalledTransfersThatHoldAllTheMemoryMakeWay` | If the test's thread stood still, its own store was rightly dropped as stalled: 19 runs of 30 with a stall of 2 s | That store fits in the ring or socket: 0 of 30 | Seen |
| The same | The first stalled clients could be dropped while the last still connected | They begin together | Read |
| `ASmallFrameThatStandsForMuchWorkTakesAWholeTurn` | The flood only slept, which is charged 250 µs. So is the newcomer's first, empty turn if the lane loses its core in it | The flood's first request uses more CPU than all before it | Seen |
| `AFloodOverManyConnectionsDoesNotGoAheadOfAnotherParty` | The same | The same | Read |
| Those that compare times from a log | A reader rightly follows a step of the wall clock | Unit tests link a wall clock that never steps | Seen |
| Those that restart a server | Another test could take the port meanwhile | Each process has a loopback address of its own | Read |
| `CrashTest`, under ASan | Single steps wait for a core twice each. Three tests took over 200 s on crowded cores, against a limit of 300 s | The limit is 900 s | Read |
