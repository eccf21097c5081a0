# `health` missed a manager that could not reach one device

- **Found by** a model that tested the operator's commands.
- **How it showed.** Its `cluster.toml` lacked a device's new address. Its `/readyz` gave 503, and `health` was clean.
- **Cause.** A manager counted as well if any device heard it, and a device as watched if it heard any manager.
- **Fix.** `health` names a running manager that some device does not hear.
- **Cost.** None.
- **Test.** `tests/commands/test_membership_checks.py`, `test_a_manager_with_a_wrong_address_for_one_device_is_named`.
