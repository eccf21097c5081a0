# A value that the device had no memory for evicted others and then failed

- **Found by** a model that tested the clients.
- **How it showed.** With a budget of 256 MiB and a capacity of 300 MiB, a set of 280 MiB failed, and 180 of 200 values were gone. With 150 and 160 MiB, one of 140 MiB cost 110 of 130.
- **Cause.** Claims need no memory, so the keeper grew to the capacity and evicted for it. Only the store showed that the memory was lacking.
- **Fix.** The keeper reads the devices' budgets and use. A value that is larger than the cache evicts only if there is memory for all that the cache would then hold, and at a capacity it evicts enough for that. A first fix asked only whether the value alone would fit, which left the second case. Refusing there would have stopped one large value from replacing another. The second fix did so in a small, full pool, as a model that tested it found: it took the devices' indexes, and blocks that the keeper had just released, for others' memory. The indexes are now left out, the keeper [waits for its releases to show](large-set-after-deletes-evicts-and-fails.md), and a budget as large as the pool is no limit. It is still tried where that is free, so an old figure refuses little. Evicting only after the store would have let a namespace pass its capacity by a whole value.
- **Cost.** One small load a second from each keeper to each device.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_value_beyond_the_devices_memory_evicts_nothing` and the one before.
