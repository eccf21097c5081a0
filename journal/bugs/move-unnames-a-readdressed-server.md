# A needless move left a device unnamed

- **Found by** a model that tried the fixes of the quorum.
- **How it showed.** `device move --force` ran after a restart at a new address, before the managers had followed. It exited with 0, and ended every claim.
- **Cause.** [Memory now keeps its name](two-servers-with-one-name.md) until a manager reaches it. The move read the old name, and put it back.
- **Fix.** The move goes by the name that the server is about to take, and writes nothing if either name is the pool's.
- **Cost.** None.
- **Tests.** `Quorum.AMoveOfMemoryThatHasYetToTakeItsNewNameCostsNoClaim`.
