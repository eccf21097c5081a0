# An heir with a full index dropped what another had room for

- **Who.** Found by a model that tested 0.6.0.
- **How it showed.** An heir with 8 million values was given 61% of a host's million, and dropped them.
- **Cause.** Bids told of blocks and bytes only.
- **Fix.** A bid says how many links the index has room for, by its tables and its file system. An heir that is short all the same evicts older values first.
- **Tests.** `Giving.PassesOverAnHeirWhoseIndexIsFull`.
- **Cost.** A keeper counts its unused entries and links once, at its first bid.
