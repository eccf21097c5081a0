# A short run was refused beside its own free place

- **Found by** a model that judged a history checker.
- **How it showed.** A waiting claim of 2 contiguous blocks was refused as `fragmented`, though 31 of the 32 in its place had been free for over 1.5 s.
- **Cause.** The device hides a place even from its party until all of it is free, so that the party's smaller claims keep out.
- **Fix.** The claim for which the place is kept reads its words from the table. To end the place early was rejected, since rivals would then have the blocks, and the device cannot know the run's length.
- **Cost.** Two more round trips for each try of such a claim.
- **Test.** `src/daemons/manager/fair_shares_test.cc`, `AShortRunIsGrantedBeforeAllOfItsPlaceIsFree`.
