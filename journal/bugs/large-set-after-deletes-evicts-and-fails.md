# A large set just after deletes evicted, and then failed

- **Found by** a model that tested the cache's fixes. Version 0.3.0 has it too.
- **How it showed.** With 120 MiB of a budget of 256 in another host's use, a set of 200 MiB failed and evicted 80 of 100 values.
- **Cause.** The keeper went by a reading of the devices' memory that was up to a second old. To allow for that, it counted the blocks that it had released within 2 s as its own, even once others had their memory.
- **Fix.** Before a value that is larger than the cache evicts, the keeper reads the devices anew. If memory may be short, it first lets 50 ms pass since its own last claim or release, because a device renews its figure every 10 ms. The count of released blocks is gone.
- **Cost.** Such a set takes one or two more round trips. Where memory is short, it can hold up the keeper for 50 ms.
- **What remains.** Another host can still take the memory between that reading and the store.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_a_value_beyond_the_devices_memory_evicts_nothing_just_after_deletes`.
