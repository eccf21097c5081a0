# A removed device served a banned host, and seeded a new device

- **Found by** a model that followed the other testers' leads.
- **How it showed.** A device was removed while away, and later booted. A banned host whose agent had restarted claimed on it. A device that had lost power took its policy from it, and admitted the banned host.
- **Cause.** Only a live incarnation looked for removals, and a banned host has none. And any device that had run for a second counted as a survivor.
- **Fix.** An agent also reads the removals when it tries to attach. A device that has restarted is no survivor [until its doubt has ended](../every-worker-is-a-witness.md#orders).
- **Cost.** A new device waits for every manager if all the others are in doubt.
- **Test.** `LostPast.ABannedHostStillLearnsOfARemoval`; `NewMemory.IsNotAdmittedOnTheWordOfADeviceThatMayHaveBeenRestored`, which had demanded the fault and is now stricter.
- **A second case.** A removed device that was cut off and never restarted counted as a survivor for a manager with the old `cluster.toml`. Each device now shows which devices its own file lists as removed, and those count for nobody (`IsNotAdmittedOnTheWordOfADeviceThatItKnowsToBeRemoved`; `never_restarted` in `test_lost_policy.py`).
- **What is left.** The same, if the wiped devices have the old file too. That case of the test is expected to fail. Distrusting a device that no manager has watched for a while would cover it, but a new device would then wait for a dead manager after any outage of the managers.
