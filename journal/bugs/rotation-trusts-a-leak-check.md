# A rotation took a leak check for the host's agent

- **Found by** a model that tested the operator's commands.
- **How it showed.** After `tenure check --head h1` in step 2, the command no longer named h1, which was shut out and fenced.
- **Cause.** The check connects with the host's key, and the device noted any handshake under the next root for good.
- **Fix.** [The rotation goes by what the devices say](../rotation-asks-the-devices.md).
- **Cost.** None.
- **Test.** `tests/commands/test_rotation.py`, `test_a_leak_check_with_the_new_key_is_not_taken_for_the_agent`.
