# `host replace` dropped a comment of `cluster.toml`

- **Found by** a model that tested the operator's commands.
- **How it showed.** A comment behind the host's `name` was gone afterwards. `device remove` did the same behind `removed = false`.
- **Cause.** Each replaced the whole line.
- **Fix.** One function sets a value, and keeps the rest of its line.
- **Cost.** None.
- **Test.** `test_replacing_a_host_keeps_the_comment_on_its_name` in `tests/commands/test_membership_checks.py`.
