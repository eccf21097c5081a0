# A cache gave up blocks for siblings that had only claimed lately

- **Found by** a model that tested the checks.
- **How it showed.** In the simulation's seed 125300, another host borrowed those blocks, round after round. The first mend was undone with its test, since it had the pool's last blocks refused.
- **Cause.** A worker wants 1 block for 2 s after its last claim. The first mend dropped that want, which left the worker a share of just what it held.
- **Fix.** A host's share is divided with and without those wants, and each worker gets the larger result. So no share is less than before.
- **Cost.** A host's workers' shares may add up to one block more than the host's for each such worker.
- **Test.** `src/daemons/manager/water_level_test.cc`, `ACacheGivesUpNothingForASiblingThatOnlyClaimedLately`.
