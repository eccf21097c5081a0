# A rotation's last restart shut out a host that had just come back

- **Found by** a model that tested the operator's commands.
- **How it showed.** The host returned with its old key after the command had named only the device. The device restarted, and the host lost its claims.
- **Cause.** The device dropped the old root whoever still used it. No answer of the command can cover the time until the operator acts.
- **Fix.** [The device keeps the old root](../rotation-asks-the-devices.md) while a live host may use it.
- **Cost.** One more restart of the device in that case. The memory file holds the old root key until the rotation ends there.
- **Test.** `tests/commands/test_rotation.py`, `test_a_host_that_returns_just_before_the_last_restart_keeps_its_claims`.
