# A flipped bit in the index served another key's bytes

- **Found by** a model that tested the cache.
- **How it showed.** A get returned another namespace's value.
- **Cause.** Nothing tied an entry's pieces to its key.
- **Fix.** Each entry has a checksum, which readers and writers check, and the keeper before it frees the pieces. A new version of the index would have emptied every cache on upgrade and shut out running users, and an entry has no spare byte. So it lies in the padding of the table of links, which earlier versions ignore.
- **Cost.** 16 more bytes for each value, and a second walk over its pieces. [An entry's state](flipped-state-shows-a-hidden-value.md) is guarded in another way.
- **Test.** `cache_test`, `Store.NoFlippedBitOfAValuesPlaceLeadsAReaderOrTheKeeperToOtherBytes`.
