# A moved device's folder under `machines/` had keys and no `cluster.toml`

- **Found by** a model that tested the operator's tools.
- **How it showed.** After `device move` and `keys rotate`, the new machine's folder could not start a replacement, and `health` was silent.
- **Cause.** A rotation makes a folder for each machine that needs keys, and only edits wrote the file.
- **Fix.** Whatever writes a machine's keys gives it the file if it has none.
- **Cost.** None.
- **Test.** `test_the_folder_that_a_rotation_makes_for_a_devices_new_machine_is_whole`.
