# A hung disk was blamed on the hosts

- **Found by** a model that tested the device.
- **How it showed.** Once the log's buffer was full, `health` advised fencing every host, and never named the device.
- **Cause.** See [the hung disk](hung-log-disk-looks-healthy.md).
- **Fix.** The same. While a device is not ready, the advice for a silent host is to see to the device first.
- **Cost.** None.
- **Test.** `tests/commands/test_partial_answers.py`, `test_a_device_whose_disk_hangs_is_named_and_no_host_is_blamed`.
