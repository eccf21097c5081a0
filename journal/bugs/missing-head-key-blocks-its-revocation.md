# A dead host that a backup lacked could not be revoked

- **Found by** a model that tested the operator's commands.
- **How it showed.** After a restore, `host replace`, `host remove` and `keys rotate` failed for a missing `head-N.key`, which only the dead machine had.
- **Cause.** They read the file for its generation.
- **Fix.** The pool's floor is enough for a revocation. A rotation passes over such a host while it is away, and refuses while it is live.
- **Cost.** None.
- **Test.** `tests/commands/test_rotation.py`, `test_a_dead_host_whose_key_a_restored_folder_lacks_holds_nothing_up`.
