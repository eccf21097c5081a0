# Another host's unwritten claim emptied a cache at its budget

- **Found by** a model that recorded histories. It came with [the margin for reserves](takes-never-evict-for-memory.md), so 0.3.0 does not have it.
- **How it showed.** A cache of 200 claims fell to none when another host claimed 8,192 blocks and wrote nothing.
- **Cause.** The margin was 4% of all taken blocks, which was more than the cache had, and only the cache could give any back.
- **Fix.** The memory and the margin are put down to the blocks that can be given back, and firm blocks do not raise the cap on reserves. Blocks are asked back only while writes fail. A release that the devices have seen, and its worker's record has not, costs the others no more than the margin.
- **Cost.** Where firm blocks have most of the memory, the others grow into the rest in several steps.
- **Tests.** `AnotherHostsUnwrittenBlocksCostACacheNothingAsTheyComeAndGo` in `src/daemons/manager/water_level_test.cc`, and `test_another_hosts_unwritten_claim_costs_a_cache_nothing` in `tests/device/test_memory_budget.py`.
