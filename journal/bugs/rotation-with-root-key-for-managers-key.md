# A rotation failed where `root.key` stood in for `managers.key`

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** A manager with only the root key was named for ever. An admin folder with only that key renamed the pool, so every manager set its policy aside.
- **Cause.** The managers' key was always derived from the old root, and the pool's name was read from the missing file.
- **Fix.** It is derived from the next root while there is one, and a rotation first restores the admin folder's `managers.key`, with the name. The script's first half still fails: it puts the root key in the folder of a machine that has no device, which cannot be told from [a retired device's](retired-device-machine-gets-new-root-keys.md), so that folder gets no key. Step 2 says to give such a manager `managers.key`.
- **Cost.** A manager on a device's machine that restarts in step 1 reaches only the devices that have done that step.
- **Test.** `tests/commands/test_rotation.py`, `test_an_admin_folder_with_no_managers_key_keeps_the_pools_name` and the next.
