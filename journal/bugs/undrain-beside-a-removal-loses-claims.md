# `device undrain` beside `device remove` lost claims

- **Found by** a model that tested the operator's commands.
- **How it showed.** Both exited with 0, and claims that were granted between them were fenced. `tenure quota` beside `host remove` could do the same.
- **Cause.** A removal drains, looks and then removes, and nothing kept the drain in force meanwhile.
- **Fix.** A removal locks `root.key`, and the commands that can end a drain wait for it. The editors' lock would have made `quota` wait for a whole rotation.
- **Cost.** None.
- **Still open.** The lock is the folder's, so it does not order a command in another machine's folder. Looking again after the removal comes too late, since a removal is final. A condition on the drain does not hold across devices, which take the removal one by one. A drain of a kind that only its removal may end would close it, but needs a new value in the policy, and was not built.
- **Test.** `tests/cluster/test_membership_checks.py`, `test_a_removal_and_the_end_of_a_drain_wait_for_each_other`. `test_a_removal_spares_a_claim_that_another_folders_command_let_in` is expected to fail.
