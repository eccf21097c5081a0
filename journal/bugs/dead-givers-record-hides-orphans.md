# A stuck record hid other offers' blocks

- **Found by** a model that followed other models' leads.
- **How it showed.** While one record stood unfinished, the blocks of another giver that died were not freed, far past their own deadline.
- **Cause.** The cleaner looks for orphans only if more is offered than the records list, and an unfinished record may list words that are not offered.
- **Fix.** [A dead giver's record now ends](restarted-worker-strands-an-offers-blocks.md). While a live party's record is stuck, the cleaner looks for orphans in every sixteenth round, whatever the counts say.
- **Cost.** A scan of the table every 4 s by each manager, for as long as a record is stuck.
- **Test.** `LargeOffers.OneThatIsStuckStandsAndHidesNoOrphans`.
