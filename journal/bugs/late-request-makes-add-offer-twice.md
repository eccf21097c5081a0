# One add offered two extents

- **Found by** a model that checked histories of calls.
- **How it showed.** The connection that carried the commit of an `extent add` broke, and the commit arrived just before its repeat. The command named one extent, and the host got two.
- **Cause.** The add assumed that the device drains an old connection before it serves a new one. It does so for workers and agents, but not for the managers' key. The repeat missed, which the add took for a lost race, so it began again.
- **Fix.** An add sends its chain once. If that does not succeed, it ends its record by CAS. If that wins, the offer was never ready and never can be, so the add frees the words that no record lists and begins again. If it loses, the record shows that the offer was ready.
- **Cost.** An add whose link breaks picks its blocks again. Words that a very late chain offers wait a round or two for a cleaner.
- **Test.** `LateAdd.OffersOneExtentWheneverItsChainArrives`.
