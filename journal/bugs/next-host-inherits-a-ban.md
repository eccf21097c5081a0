# The next host on a head inherited a ban

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** After an interrupted `host remove`, `host add` gave out a head that was still banned.
- **Cause.** `remove` lifted the ban last, and `add` never looked.
- **Fix.** `add` lifts the ban and the quota of a head that it [uses again](host-add-hands-out-an-unrevoked-key.md).
- **Cost.** None.
- **Test.** `tests/commands/test_membership_checks.py`, `test_a_head_that_is_used_again_gets_a_key_that_no_machine_has`.
