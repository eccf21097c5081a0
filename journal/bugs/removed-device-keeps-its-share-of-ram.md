# A removed device kept its share of the RAM

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** After a replacement, the machine's only device had half the budget. After an addition, the budgets came to more than the RAM.
- **Cause.** Removed devices were counted, and the count is read only at the start.
- **Fix.** Only the pool's devices count, and a running device follows its `cluster.toml`. An earlier guess was that stores read the budget without a lock, but each use is under the arena's.
- **Cost.** A device that holds more than its new share keeps that, and its stores that need more memory fail until enough is released.
- **Test.** `tests/commands/test_membership_checks.py`, `test_a_removed_device_has_no_share_of_its_machines_memory`, and `test_an_added_device_does_not_raise_its_machines_memory_budget` and the next.
