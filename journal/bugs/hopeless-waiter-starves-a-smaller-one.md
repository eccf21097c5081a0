# A waiting claim that could never fit starved a smaller one

- **Found by** a model that tested room and refusals.
- **How it showed.** A host that held nothing waited 15 s for 600 blocks, behind its worker's claim of 2,000 that no device could hold, and was refused.
- **Cause.** A worker's record names one claim, which was always the largest. The managers make no room for a hopeless one.
- **Fix.** A claim that has not been placed for a second gives way in the record to any other of over 16 blocks that waits. That one stays for as long as it is placed.
- **Cost.** While other workers' claims are placed, two waiting claims take turns, so each may be seen a second later.
- **Test.** `src/client/worker/back/figures_test.cc`, `AWaitingClaimThatIsNeverPlacedGivesASmallerOneItsTurn`.
