# The runbook's restore dropped an added host

- **Found by** a model that tested the operator's commands.
- **How it showed.** `health` was clean, and `device add` had the old `cluster.toml` copied everywhere. The host's agent could then not restart, and its claims were fenced.
- **Cause.** The runbook took the file from a device, which `host add` does not update, and only a rotation looked for live heads that the folder lacks.
- **Fix.** It takes the file from a manager. In the admin folder `health` names such a head, and every command that writes `cluster.toml` refuses. Other machines' folders need not list every host, so they are not judged.
- **Cost.** None.
- **Test.** `tests/commands/test_membership_checks.py`, `test_an_admin_folder_that_lacks_a_live_host_is_named_and_changes_nothing`.
