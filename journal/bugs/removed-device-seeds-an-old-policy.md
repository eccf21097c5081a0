# A removed device served a banned host, and seeded a new device

- **Found by** a model that followed the other testers' leads.
- **How it showed.** A device was removed while away, and later booted. A banned host whose agent had restarted claimed on it. A device that had lost power took its policy from it, and admitted the banned host.
- **Cause.** Only a live incarnation looked for removals, and a banned host has none. And any device that had run for a second counted as a survivor.
- **Fix.** An agent also reads the removals when it tries to attach. A device that has restarted is no survivor [until its doubt has ended](../every-worker-is-a-witness.md#orders).
- **Cost.** A new device waits for every manager if all the others are in doubt.
- **Test.** `LostPast.ABannedHostStillLearnsOfARemoval`; `NewMemory.IsNotAdmittedOnTheWordOfADeviceThatMayHaveBeenRestored`, which had demanded the fault and is now stricter.
- **What is left.** A removed device that was cut off and never restarted, or that an agent with the old `cluster.toml` vouches for, still counts as a survivor for a manager with the old file, once every other device has lost its memory.
