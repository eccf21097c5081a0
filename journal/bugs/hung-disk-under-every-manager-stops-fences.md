# A hung disk under every manager stops fences for silence

- **Found by** a model that tested the pool under stress. **It is open.**
- **How it shows.** Once each manager is stuck in saving a change, a dead host is not fenced. One manager with a working disk is enough.
- **Cause.** A manager saves the policy on the thread that watches the beats.
- **Test,** expected to fail: `tests/cluster/test_open_policy.py`, `test_a_dead_host_is_fenced_while_every_managers_disk_hangs`.
