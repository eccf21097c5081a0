# New agents and managers freed nothing on a device of 0.3.0

- **Found by** a model that tested the library's calls.
- **How it showed.** If a device was upgraded out of the runbook's order, the blocks of a dead worker or a fenced host stayed owned on it, and no daemon said why.
- **Cause.** A sweep loads a list of stale blocks that the older device does not have, and tried again for ever.
- **Fix.** If the device refuses that load as a bad request, the sweep reads the table, as those of 0.3.0 do. A device does not say which release it is, so each pass asks.
- **Cost.** The older device logs up to four rejections for each pass, and its sweepers do not share one.
- **Test.** `test_blocks_are_swept_on_a_device_that_was_not_upgraded` in `test_upgrade.py`.
