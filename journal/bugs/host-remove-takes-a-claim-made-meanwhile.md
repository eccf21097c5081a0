# `host remove` ended a claim that was granted while it looked

- **Found by** a model that tested the operator's commands.
- **How it showed.** While it waited for a slow device, the host claimed on another. The command exited with 0, and the claim was fenced.
- **Cause.** It revoked after one reading, with nothing to stop new claims.
- **Fix.** It drains the host, looks again, and ends the drain if it refuses.
- **Cost.** One more change of policy.
- **Test.** `tests/commands/test_membership_checks.py`, `test_host_remove_spares_a_claim_that_is_granted_while_it_looks`.
