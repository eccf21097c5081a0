# A set that fitted evicted every value, and then failed

- **Found by** a model that tested the cache with mixed sizes. 0.5.0 has it too.
- **How it showed.** In a namespace of 64 MiB with values of 140 KiB and 100 KiB, a set of 44 MiB evicted all 536 and returned `False`. One of 40 MiB left 21 values, where 240 would fit.
- **Cause.** A set keeps the runs that it has taken while it evicts on. The room of a small value between two of them merges with nothing, and is too short to be a piece. Short pieces were allowed only if the free bytes exceeded the value's whole size, though its pieces no longer counted as free.
- **Fix.** That test now goes by what the value still lacks. And a set that can make no more room, while enough bytes are free, gives its pieces back once and starts again. The first alone does not help a value of over seven eighths of the cache, or with gaps under 4 KiB.
- **Numbers.** The two sets leave 123 and 164 values. Of 720,000 sets of random sizes up to the whole cache, 116 failed before, and none after.
- **What is left.** As before, up to an eighth of the cache may be freed in gaps before short pieces are used.
- **Test.** `Store.ALargeValueGetsTheRoomBetweenItsOwnPieces`.
