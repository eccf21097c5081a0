# The alerts missed an added host

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** After `host add` and `host remove`, done as they said, the managers' metrics lacked the one host and kept the other.
- **Cause.** Managers watch the hosts of their own `cluster.toml`, and neither command said to copy it to them.
- **Fix.** Both now say so. The script still fails, since it does not do that. Managers cannot tell from the pool alone whether a fenced head is a member, and `health` does not yet name a manager whose hosts differ: adding them to the digest would set every manager of 0.3.0 at odds with the new commands.
- **Cost.** None.
- **Test.** `tests/cluster/test_membership_checks.py`, `test_adding_and_removing_a_host_says_that_the_managers_need_the_file`.
