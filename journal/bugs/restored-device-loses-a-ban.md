# A ban on a restored device exited with 0 and was lost

- **Found by** a model that tested the device.
- **How it showed.** A device and a manager were put back while the agents and the other manager were out of reach. `tenure ban` succeeded, and 4 s later the host claimed.
- **Cause.** The command counted on from the older copy's counter, and lost to an earlier unban on the other manager's disk. The device's doubt ended after 1 s, whatever had been shown.
- **Fix.** Doubt now ends only by evidence, and no change is complete until then. The command also reads again after the save. See [the decision](../every-worker-is-a-witness.md#orders).
- **Cost.** If a device restarts, at most half of the agents have a mark from before, no other device survives and a manager is down, changes take effect but exit with 1 until that manager is back. Each change takes one more reading.
- **Test.** `RestoredDevice` in `settling_test.cc`; `test_a_ban_that_succeeds_on_a_restored_device_holds`.
