# A retired device's machine kept getting the root key

- **Found by** a model that tested the operator's commands.
- **How it showed.** After `device remove` and a rotation, `host add` of the same machine gave it the new root key.
- **Cause.** A rotation gave new keys to every folder that had the old file.
- **Fix.** `write_machine_keys` works out each machine's keys from `cluster.toml`, copies those from the admin folder and deletes the others, at every edit and every step. That file does not say where managers run, so a folder that has the managers' key keeps it.
- **Cost.** None.
- **Test.** `tests/commands/test_rotation.py`, `test_a_retired_devices_machine_has_no_root_key_and_gets_none`.
