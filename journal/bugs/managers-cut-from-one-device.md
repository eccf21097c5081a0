# Managers that were cut from one device stopped workers' growth

- **Found by** a model, as tester, with real cuts between network namespaces.
- **How it showed.** With the managers cut from a device that the hosts still reached, a worker evicted beside its 256 free blocks for 30 s. With one of three cut, a newcomer's claim took 3.5 to 8 s in one try of four.
- **Causes.** Figures show a silent device as having nothing free, and a worker with figures does not look for itself. And the cut manager found no record of the newcomer, and stored figures with no limits over the others'.
- **Fix.** Figures say when their manager misses a device. A worker that reaches all devices then looks at them in turn, as it does with no manager. A manager that misses a device loads one head's figures with the records, and stores nothing while those come from one that does not.
- **Tests.** `GrowingCache.GrowsOntoADeviceThatOnlyTheManagersCannotReach`, and `AManagerThatMissesADevice.LeavesTheFiguresToOneThatDoesNot`.
- **Cost.** While a device is silent, workers of 0.6.0 borrow idle room only if they give back.
