# `device drain` and `device remove` exited with 0 for a change that was not saved

- **Found by** a model that tested the operator's commands.
- **How it showed.** A drain with no manager was lost with the memory. A removal was recorded only on the device that was being removed.
- **Cause.** Both asked only that some device had the change.
- **Fix.** Both exit with 1 unless it is complete, the removed device aside. `remove` first needs another device that has the policy, and ends its own drain if it refuses.
- **Cost.** None.
- **Test.** `tests/commands/test_membership_checks.py`, `test_a_drain_that_no_manager_has_saved_is_a_failure` and the next.
