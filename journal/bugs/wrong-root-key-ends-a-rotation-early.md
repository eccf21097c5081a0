# A wrong `root.key` ended a rotation early

- **Found by** a model that tested the guards.
- **How it showed.** With one wrong digit in that file, the rotation skipped step 3 and exited with 0. `host replace` revoked a good key and wrote a bad one.
- **Cause.** Nothing checked that the root was ever admitted.
- **Fix.** Every command that edits the folder checks that the managers' key, which the pool vouches for, comes from that root. [The rotation goes by what the devices say](../rotation-asks-the-devices.md).
- **Cost.** None.
- **Test.** `tests/commands/test_rotation.py`, `test_a_wrong_root_key_is_refused`.
