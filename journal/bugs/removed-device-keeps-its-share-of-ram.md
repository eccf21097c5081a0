# A removed device kept its share of the RAM

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** After a replacement, the machine's only device had half the budget. After an addition, the budgets came to more than the RAM.
- **Cause.** Removed devices were counted, and the count is read only at the start.
- **Fix.** Only the pool's devices count. The second half is still open: a running device keeps its budget, and `device add` only says which neighbours need a restart. Restarting them unasked could make a full device's stores fail, and the budget is read without a lock on the path of every store.
- **Cost.** None.
- **Test.** `tests/cluster/test_membership_checks.py`, `test_a_removed_device_has_no_share_of_its_machines_memory`.
