# `namespace set` succeeded before its rule held

**Found** by a model as a reviewer and as a tester. A paused or leaving keeper served values past a lowered age, though the command had exited with 0. Of 1,100 parallel commands 1,033 succeeded, and 9 of those bound nobody. Two at once could give floors of more than the pool.

**Cause.** The command waited only for keepers whose reports were live. It checked the places and the floors once, before its change, and devices skipped a rule that had no place.

**Fix.** It waits for the whole roll, and names the hosts that lag. Commands take turns, check again after each reading, and fail if a device has no place. The cost: a stopped keeper fails the command, and parallel commands run one by one.

**Test.** `test_a_lowered_greatest_age_holds_once_the_command_has_succeeded`, `test_commands_at_the_same_moment_do_not_pass_the_pools_size`.
