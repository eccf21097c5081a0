# A busy worker's own run got no place

- **Found by** a model, as tester of 0.6.0.
- **How it showed.** A worker that evicts waited 20 turnovers for a run of 64 blocks. A sibling got it in 0.9 s.
- **Cause.** The manager chose no place with any of the waiter's own blocks, since it may be doing nothing but wait.
- **Fix.** If it has inserted within 2 s, its blocks may be in the place, at a cost that puts every other place first.
- **Test.** `WaitingRuns.GetAPlaceAmongTheBlocksOfTheirOwnBusyWorker`.
- **Cost.** None.
