# A large set just after deletes evicts, and then fails

**Open.** Found by a model that tested the cache's fixes. Version 0.3.0 has it too.

With 120 MiB of a budget of 256 in another host's use, a set of 200 MiB failed and evicted 80 of 100 values. The manual says that it evicts none.
By reading, the keeper counts the blocks that it released within 2 s as its own memory, even once it has claimed again or others have that memory. While releases come under 2 s apart, that count only grows.
No fix has been tried.

The test is `test_a_value_beyond_the_devices_memory_evicts_nothing_just_after_deletes`, which is expected to fail.
