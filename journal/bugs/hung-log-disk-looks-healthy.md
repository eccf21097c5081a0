# A device whose log's disk hung looked healthy

- **Found by** a model that ran the pool under stress.
- **How it showed.** Every claim timed out, while `/readyz` gave 200, `health` was clean and the device printed nothing.
- **Cause.** The only test for a hang ran on the log's thread, which was the one that hung.
- **Fix.** The daemon's main thread counts the time since the log was last saved, in steps, so that a pause does not count. After 10 s the device is not ready, and prints so. `health` also names a device that gives no report. A waiting worker's abandoned connections still stay open for as long as the disk hangs.
- **Cost.** None.
- **Test.** `tests/commands/test_partial_answers.py`, `test_a_device_whose_disk_hangs_is_named_and_no_host_is_blamed`.
