# `host add` handed out another machine's key

- **Found by** a model that tested the guards.
- **How it showed.** A host's entry was edited away while it was off. The next host got its head and its very key, and lost its claims when the old machine started.
- **Cause.** A key file at or above the pool's floor counted as proof that the head had been freed.
- **Fix.** A head that was never revoked is refused. For any other head that has a key file, `host add` revokes that key too and writes the next, since nothing shows whether it was given out. It also lifts the head's ban and quota.
- **Cost.** Using a head again is now a change of policy, so it exits with 1 unless every device and a manager have it.
- **Test.** `tests/commands/test_membership_checks.py`, `test_the_head_of_a_host_that_was_edited_away_is_not_given_out` and the next.
