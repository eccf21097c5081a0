# A large give that met the quota midway was destroyed

- **Found by** a model that tested the control plane, and by one that checked histories of calls.
- **How it showed.** Two hosts each gave 20,000 blocks to a host with room for one and a half. The second give was neither refused nor delivered, and its blocks were freed at its deadline.
- **Cause.** The device weighed each request of 4,096 words by itself, and an offered word cannot go back to its giver. The giver read the counts beforehand, which reserved nothing. A server that was killed within a small give left the same state.
- **Fix.** [The device pledges room for the whole offer with its first word](../pledges.md).
- **Cost.** A host's `offered` count has the whole of an offer that is partly made, so a giver that stalls midway ties up that much quota until its deadline. The device reads 2 KiB of the inbox for each offer.
- **Test.** `LargeOffers.OfTwoForWhichTheQuotaIsTooSmallOneIsRefusedWhole` and `OneThatHasBegunOutlastsADrainOfItsReceiverAndARestartOfItsDevice`. A third of the simulation's seeds send at most four CASes in a request of a chain.
