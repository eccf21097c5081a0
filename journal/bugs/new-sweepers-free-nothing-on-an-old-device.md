# New agents and managers free nothing on a device of 0.3.0

- **Found by** a model that tested the library's calls. **It is open.**
- **How it shows.** If a device is upgraded out of the runbook's order, the blocks of a dead worker or a fenced host stay owned on it, and no daemon says why. This is new in 0.4.0.
- **Cause,** from reading the code. A sweep loads a list of stale blocks that the older device does not have, and tries again for ever.
- **Test,** expected to fail: `tests/cluster/test_open_upgrade.py`, `test_blocks_are_swept_on_a_device_that_was_not_upgraded`.
