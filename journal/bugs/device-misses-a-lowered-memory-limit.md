# A device missed a lowered limit of its cgroup

- **How it showed.** After its container was made smaller, the kernel killed the device.
- **Cause.** The budget was worked out only at the start, and when `cluster.toml` changed.
- **Fix.** The device reads `memory.max` and `memory.high` four times a second, and its [capacity](../capacity.md) follows. Under a hard limit below what is granted, a store fails first.
- **Tests.** `test_a_device_follows_its_cgroups_limit` and the next, in `tests/device/test_memory_budget.py`.
