# The alerts missed an added host

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** After `host add` and `host remove`, done as they said, the managers' metrics lacked the one host and kept the other.
- **Cause.** Managers watch the hosts of their own `cluster.toml`, and neither command said to copy it to them.
- **Fix.** Both now say so. A manager that sees a live head which its file lacks says that in its notices, so `health` names it until it has the file. Managers cannot tell from the pool alone whether a fenced head is a member, so the alert itself still needs the file. Adding the hosts to the digest would have set every manager of 0.3.0 at odds with the new commands.
- **Cost.** None.
- **Test.** `tests/commands/test_membership_checks.py`, `test_adding_and_removing_a_host_says_that_the_managers_need_the_file` and `test_a_manager_that_lacks_an_added_host_is_named`.
