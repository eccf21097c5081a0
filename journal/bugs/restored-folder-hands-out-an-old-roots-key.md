# A restored admin folder handed out an old root's key

- **Found by** a model that tested the operator's commands.
- **How it showed.** After the runbook's restore in step 2, the rotation named a host for ever. A host that had missed a whole rotation could not come back.
- **Cause.** The restore takes each host's key from its machine, and the folder copied that file to `machines/` as it was.
- **Fix.** A host's key is derived again from the folder's root, at the same generation, before it is handed out.
- **Cost.** None.
- **Test.** `tests/commands/test_rotation.py`, `test_a_key_that_was_restored_from_a_host_that_is_behind_is_replaced`.
