# An interrupted `host add` blocked every later one

- **Found by** a model that tested the operator's commands.
- **How it showed.** On a head that an earlier host had, each later `host add` said that the folder was out of date.
- **Cause.** The command revoked the head's waiting key before it wrote the next, and a key below the pool's floor is the sign of an old folder.
- **Fix.** It writes the key first.
- **Cost.** None.
- **Test.** `tests/commands/test_membership_checks.py`, `test_an_interrupted_add_on_a_used_head_can_be_repeated`.
