# An extent that was put back was not blank

- **Found by** a model that tested room and refusals. The model that fixed it saw the second case by reading.
- **How it showed.** A sibling's raw store landed between the CAS that blanks a block and the one that offers it. The same happened if the device was killed between the two, and the store came after its restart.
- **Cause.** The host owns the block between the two.
- **Fix.** In a chain, accesses to that segment wait until both are done. A worker that resumes a chain and finds a block renewed but not offered sends both CASes again.
  That gives the block a later generation, so it first corrects the record, which is still `writing`.
- **Cost.** One more round trip, after such a kill.
- **Tests.** `Chains.LetNoStoreComeBetweenABlocksRenewalAndItsOffer`, and `PutBack.AnExtentIsBlankThoughItsDeviceWasKilledBetweenABlocksRenewalAndItsOffer`.
