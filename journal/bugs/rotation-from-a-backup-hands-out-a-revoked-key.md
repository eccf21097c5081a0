# A rotation from a backup handed out a revoked key

- **Found by** a model that tested the operator's commands.
- **How it showed.** A folder from before `host replace` gave that host a key of the revoked generation, and it was fenced.
- **Cause.** The generation came from the folder's file, and was never compared with the pool's floor.
- **Fix.** The command refuses the folder. Taking the pool's generation was the other choice, but the old folder may also name the machine that was replaced, and would give that one a good key.
- **Cost.** The operator must bring the folder up to date first.
- **Test.** `tests/commands/test_rotation.py`, `test_an_old_admin_folder_is_refused`.
