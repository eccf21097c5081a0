# A rotation that was begun twice cut off the hosts that had switched

- **Found by** a model that tested the operator's commands.
- **How it showed.** A restored admin folder began a new rotation, whose step 1 replaced the next root that hosts already used.
- **Cause.** The stage came from the folder alone.
- **Fix.** [The rotation goes by what the devices say](../rotation-asks-the-devices.md). The runbook now says how to back up and restore the folder.
- **Cost.** None.
- **Test.** `tests/commands/test_rotation.py`, `test_an_old_admin_folder_is_refused` and `test_the_runbook_restores_an_admin_folder_that_can_rotate`.
