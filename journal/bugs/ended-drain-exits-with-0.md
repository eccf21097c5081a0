# A drain that another command had ended exited with 0

- **Found by** a model that tested the operator's tools.
- **How it showed.** `device drain` or `host drain` was waiting when `undrain` or `quota` ran. Once it saw no blocks, it said that no more would be granted.
- **Cause.** Both went by the outcome of their first order.
- **Fix.** Each look reads the policy as well. If the drain is over, the command stops asking for blocks, says so, and exits with 1.
- **Cost.** None.
- **Tests.** `another_command_ends` and `does_not_override_an_undrain` in `tests/commands/test_membership_checks.py`. The second also shows that the repeated order waits until every device answers.

**A regression of the fix.** The model that tested it saw the command blame an undrain when the device rebooted with no manager: new memory does not drain until it has the policy.
Only memory that admits hosts now counts as granting. `test_a_drain_takes_no_loss_of_memory_for_an_undrain` fails without that.
