# With the index's file system full, one set evicted everything

- **Found by** a model that tested the clients.
- **How it showed.** A set of 3 MiB failed, and left none of 1,000 values.
- **Cause.** It needed a link, and the keeper evicted for that as for an entry. Values of one piece give no link back.
- **Fix.** A lack of links fails the set. The first links are now allocated with the first entries, since they hold the checksums.
- **Cost.** None.
- **Test.** `cache_test`, `Store.ASetThatFindsNoLinkEvictsNothing`.
