# `up` kept the agent of a head's last host

- **Found by** a model that tested the operator's commands.
- **How it showed.** After two removals and a `host add` in quick succession, the new host never attached. `ce9eb04` does not do that.
- **Cause.** `up` was still stopping the first agent, and never read the file in which the second head was free. Since `host add` revokes the head's earlier key, the old agent's was of no use.
- **Fix.** `host add` ends the head's agent, as `host replace` does, and `up` starts the next.
- **Cost.** None.
- **Test.** `tests/commands/test_membership_checks.py`, `test_up_starts_the_next_host_of_a_head_that_it_never_saw_free`.
