# An extent that was put back was not blank

- **Found by** a model that tested room and refusals.
- **How it showed.** A sibling's raw store landed between the CAS that blanks a block and the one that offers it.
- **Cause.** The host owns the block between the two.
- **Fix.** In a chain, accesses to that segment wait until both are done.
- **Cost.** None that was measured.
- **Test.** `Chains.LetNoStoreComeBetweenABlocksRenewalAndItsOffer`.
