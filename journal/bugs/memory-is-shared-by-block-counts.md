# Backing memory is shared only by the managers, and by counts of blocks

**It is open.** A failed write is reported, and loses nothing that was stored.

| Found by | How it shows | Cause |
|---|---|---|
| A model that tested [the fix for the budget](cache-sticks-at-the-memory-budget.md) | Beside a listener with 3,000 blocks of 4 KiB each, every write of a cache of full blocks fails for 9 s, and the listener is cut to 246 blocks. Version 0.3.0 takes longer | Nobody knows whose blocks have the memory, so the debt falls on the host with the most blocks |
| The model that made that fix | With no manager, a cache at the budget never evicts, and its writes go on failing. By reading, so do those of one that inserts less than once in 2 s | Only a share makes it evict, and memory limits shares only while the worker is pressed |
| Another model that tested that fix | A host with a quota uses up its part of the device that has memory. Every write then fails on the other, and nothing is evicted | By reading: that device grants the claims, so no part is moved, and the worker stays below its share |
| The same | While one of two devices is away, every write to the other fails for 30 s | By reading: the silent device stays in the shares, so victims there count as room |
| The same | Two hosts take from reserves on two devices with budgets of 256 MiB, and 7 to 25% of their writes fail. Hardly any do at 1 GiB | Not traced. The reserve and the victims may lie on different devices |

Version 0.3.0 is no better in those three.

- **What a fix would need.** For the first, devices would count each head's bytes on the path of every store, and across hand-overs and restarts, and the managers would divide bytes as well as blocks. For the others, a failed write would have to leave a debt in the worker itself, on that device. A mere ceiling would not do, since the dropped claim pays for the next. Neither was tried.
- **Tests,** expected to fail: `ExpectedToFailTheDebtFallsOnTheBlocksThatHaveTheMemory` in `src/daemons/manager/water_level_test.cc`, `test_with_no_manager_a_cache_at_the_memory_budget_evicts` in `tests/cluster/test_open_room.py`, and those of `tests/cluster/test_open_memory.py`.
