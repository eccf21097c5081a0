# Values missed after a device's drain during their keeper's restart (no loss)

- **Found by** a model that tested the fixes of drains, once. 586 aimed tries did not repeat it.
- **How it showed.** Only 25 of 100 values hit after the drain, which reported no loss. The restarted service had not yet logged that it served, and the values were not read again.
- **Cause.** Since values hit, some keeper served, and it was not the service. So a user had started one on demand in the gap. That keeper moved the blocks, and then made way for the service in the middle of the reads. Gets miss during a hand-over, as the manual says.
- **Shown by** forcing that order: stop the service, wait for a keeper on demand, drain, start the service, and read. In 40 rounds of 40, the first 0 to 94 keys hit and the rest missed, before the service had logged its start and with no loss reported. Each time all 100 hit once it served.
- **Wrong guesses.** That a keeper which is stopped in a move loses the block, or that a claim with a release under way cannot be handed over. A proxy held each of a drain's first 14 CASes and copies, before and after the device had it, while the keeper got SIGTERM. None of those 56 drains, of private and of shared values, lost one. A keeper that is killed loses every value, and not a part.
- **Fix.** None is needed. The original run was not kept, so this is the one order that was found to fit it.
