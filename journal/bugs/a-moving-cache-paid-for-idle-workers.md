# A moving cache paid for workers that were not refused

- **Found by** CI.
- **How it showed.** A cache that was moving off a drained device gave up a block for each worker that had lately claimed. Two tests had been changed to avoid it.
- **Cause.** Every want lowered the shares, and any excess was a debt.
- **Fix.** [Debts follow refusals](../debts-follow-refusals.md).
- **Test.** `WaterLevelTest.AMovingCacheGivesUpNothingForAWorkerThatOnlyClaimedLately` and the two after it. The two tests are as they were at first.
- **Cost.** See that page.
