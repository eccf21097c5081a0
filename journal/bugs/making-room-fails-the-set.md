# Making room for a value fails its set

- **Found by** a model that tried slabs for the cache.
- **How it showed.** A value was placed partly in a block that the keeper no longer held.
- **Cause.** The keeper gathers a value's pieces one by one. To find more, it may release a spoiled block, in whose free rest it has already taken one.
- **Fix.** Such pieces are given back, and taken again elsewhere.
- **Cost.** None.
- **Test.** `Store.NoValueIsPlacedInASpoiledBlockThatIsReleasedForIt`.
