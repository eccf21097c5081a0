# A host's drain missed changes to its folder

- **Found by.** A model, testing 0.5.0.
- **How it showed.** Beside a rotation, or a device's addition or removal, it sat out its wait and exited with 1.
- **Cause.** It kept the key and the devices of its start.
- **Fix.** It follows the folder while it waits.
- **Test.** `tests/commands/test_half_way.py`.
