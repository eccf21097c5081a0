# A hand-over in a full pool counted twice, and caches evicted far below their shares

- **Found by** a model that restarted keepers, and made one leave, during a device's drain that lacked room.
- **How it showed.** With shares of 56, 56 and 15 blocks, a new keeper gave back 55 of its 56 within 130 ms of serving, and 30% of the pool stayed empty. After a
  `cache leave`, a third host that had no part in it gave back 13 of its 56. The drain only makes the pool short: any full pool would do.
- **First cause.** The managers take what is offered to a host out of its workers' shares: 56 less 55 offered is 1. Those figures last 0.5 s, and their count of
  offers comes from an older poll. Once the worker had accepted, the blocks were both held and offered, and it owed them all.
- **Second cause.** The giver's record still had the blocks that were already offered, or in the receiver's record. Three hosts then seemed to hold 183 of 128 blocks, and
  the level fell to 43. This showed only once the first was mended; the guess had been that the heir paid.
- **Fix.** `FairShare` remembers what its worker accepted. Until it has figures from 0.5 s later, that much above the share is no debt, though it allows no claim either.
  A giver stores its record at once. And while blocks are offered, if records and offers add up to more than the pool, the managers take the surplus from the records that
  exceed the devices' counts.
- **Not chosen.** Leaving offers in the workers' shares would let a host have its share and, beside it, all that it leaves unaccepted. Always going by the devices'
  counts would understate every growing worker by one poll. Even taking the surplus while nothing is offered raised the refusals with room among eight evicting
  listeners to 178, where their placement test allows 125.
- **Result.** Of 810 values, 282 to 286 must go. Restarts lost up to 504 before, and 282 to 286 after. A leave lost 353 to 400 before, 341 with the first fix alone, and 282 to 295
  with both: the heir or a third host may still give back a block or two, which was not traced.
- **Cost.** A worker that accepts more than its share is asked for the rest 0.5 s later.
- **Tests.** `GivenFigures.AcceptedBlocksAreNoDebtUnderFiguresThatCountThemAsOffered`, `GivenFigures.AGiversRecordSoonLeavesOutWhatItGave` and
  `WaterLevelTest.BlocksThatChangeHandsCostABystanderNothing`.
