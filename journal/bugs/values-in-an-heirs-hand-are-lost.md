# Values in an heir's hand were lost if it restarted, or was drained too

- **Found by** a model that tested the fix of [a full pool's drain](full-pool-drain-loses-hot-values.md).
- **How it showed.** 32 of 4,000 values were gone. After a restart the drain exited with 0, and no count had them. A drain that was called off lost 6 of 400. With no upset, those values missed until the end.
- **Cause.** To free a first block, the holder gave up values that an heir had only in its own memory.
- **Fix.** No heir holds values so. The holder empties its coldest block, whose values evict older ones at an heir or are dropped and counted. Each standstill widens the way by half. A large cache widens it to a 256th, once the heirs have eight times as much to evict from.
- **Cost.** A drain in a pool with no free block drops a few blocks' values, where it dropped none if nothing went wrong. With the pool filled by one host, and values used in random order:

| Values | Dropped | Of the hottest tenth |
|---|---|---|
| 2,048 of 256 KiB | 8 | 0 |
| 3,258 of 643 KiB | 21 | 0 |
| 32,768 of 32 KiB | 178 | 0 |
| 1,800 of up to 586 KiB, with one heir and with two | 37 and 66 | 0 |

  If every block has a hot value, and no heir has a colder one, those of the first few blocks go too. A drain that is called off may leave one batch on both hosts, which costs only room.
- **What failed.** With a way of one block, the seeded test dropped 302 of 1,024 blocks. After a copy had failed, later values filled the room, and the one left behind kept its block. A round now starts over at such a value, and the way is measured in bytes: 9 blocks.
- **Not built.** Storing the hand as a keeper stops, and offering it on. Neither helps against a kill, or the misses.
- **Test.** `test_a_full_pools_drain_keeps_its_values_on_a_device_throughout`.
