# One lost connection ended a rotation early

- **Found by** a model that tested the operator's commands.
- **How it showed.** The command said that the old keys admit nobody, and deleted `root.old.key`, while they could still ban hosts.
- **Cause.** Any failure to connect under the old root counted as a refusal.
- **Fix.** [The rotation goes by what the devices say](../rotation-asks-the-devices.md).
- **Cost.** Devices must run 0.4.0.
- **Test.** `tests/commands/test_rotation.py`, `test_the_last_step_ends_only_when_the_device_says_so`.
