# A silent device cost a shutdown the values on the other devices

- **Who.** Found by a model that tested 0.6.0.
- **How it showed.** With one of four devices down, a shutdown lost from a third to all of the values that still hit.
- **Cause.** Values chain blocks into lots, and a lot waited if any of its blocks did.
- **Fix.** `cache leave` writes its time into its mark. Once half has passed, lots are formed without the values that lie partly on a silent device. A drain has no deadline, and still waits.
- **Tests.** `test_a_shutdown_passes_on_all_that_does_not_lie_on_a_silent_device` and `Giving.LeavesOnlyTheValuesOfAForsakenBlockBehind`.
- **Cost.** If the device returns in the second half, the values that lay across it and another are lost, and counted. Copying around them would lose none, but a full pool has no room for the first copy.
