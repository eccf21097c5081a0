# `device undrain` beside `device remove` lost claims

- **Found by** a model that tested the operator's commands.
- **How it showed.** Both exited with 0, and claims that were granted between them were fenced. `tenure quota` beside `host remove` could do the same.
- **Cause.** A removal drains, looks and then removes, and nothing kept the drain in force meanwhile.
- **Fix.** A removal locks `root.key`, and the commands that can end a drain wait for it. The editors' lock would have made `quota` wait for a whole rotation.
- **Cost.** The lock is the folder's, so it does not order a command in another machine's folder.
- **Test.** `tests/cluster/test_membership_checks.py`, `test_a_removal_and_the_end_of_a_drain_wait_for_each_other`.
