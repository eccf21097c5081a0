# Two removals took the last device, and other faults of `device remove` and `drain`

- **Found by** a model that tested the operator's tools of 0.5.0.
- **How it showed.** Two removals from two copies of the folder both exited with 0, and left no device. A removal that asked to be run again then exited with 2. A drain beside a key rotation sat out its wait and failed.
- **Cause.** The removal looked for another device only before its drain, and edited the file before the change was saved. The drain kept the key of its start.
- **Fix.** The removal looks again once it drains, and counts no device that is being removed. It edits the file last. The drain follows its folder.
- **Cost.** Two removals that meet may both refuse.
- **Tests.** `test_a_removal_that_was_not_saved_can_be_run_again_and_spares_the_last_device` and `test_a_devices_drain_outlasts_a_rotation`.
