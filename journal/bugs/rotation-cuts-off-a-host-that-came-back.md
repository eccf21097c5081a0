# A rotation cut off a host that had rebooted meanwhile

- **Found by** a model that tested the operator's commands.
- **How it showed.** A host that missed step 2 came back with its old key and claimed. The command named only the device, and ended with 0 just before the host was fenced.
- **Cause.** Step 3 did not look for users of old keys, and the end took a host that was still live for one that had its key.
- **Fix.** [The rotation goes by what the devices say](../rotation-asks-the-devices.md).
- **Cost.** The command can take 4 s after a device's restart.
- **Test.** `tests/commands/test_rotation.py`, `test_a_host_that_comes_back_with_its_old_key_is_named_before_the_device` and the next.
