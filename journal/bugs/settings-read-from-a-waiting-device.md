# `quota` and `silence` answered from a device that had not caught up

- **Found by** a model that tested the control plane of 0.5.0.
- **How it showed.** A device that was put back to a snapshot was `waiting`, and both commands gave its old settings with exit code 0.
- **Cause.** They asked only whether the memory was new.
- **Fix.** They need a device that has caught up, and wait for one until their timeout.
- **Cost.** With no manager, they cannot read a device that has restarted.
- **Tests.** `test_no_setting_is_read_from_a_device_that_waits`.
