# `up` waited for hosts to attach to a removed device

- **Found by** a model that tested the operator's tools.
- **How it showed.** `device remove` was interrupted after the pool had the removal, and before `cluster.toml` did. Every later `up` failed after 60 s, so the removal could not be finished.
- **Cause.** `up` went by the file, and agents by the policy.
- **Fix.** `up` waits for no host on a device that the policy has removed.
- **Cost.** None.
- **Test.** `whose_file_lacks_a_removal` in `tests/commands/test_membership_checks.py`. Forms with two hosts passed without the fix too, with `down` or SIGTERM, so it has 32. None failed with the fix.
