# A removed device served a banned host, and seeded a new device

- **Found by** a model that followed the other models' leads.
- **How it showed.** A device was removed while away, and later booted. A banned host whose agent had restarted claimed on it. A device that had lost power took its policy from it, and admitted the banned host.
- **Cause.** Only a live incarnation looked for removals, and a banned host has none. And any device that had run for a second counted as a survivor.
- **Fix.** An agent also reads the removals when it tries to attach. A device that has restarted is no survivor [until its doubt has ended](../every-worker-is-a-witness.md#orders).
- **Cost.** A new device waits for every manager if all the others are in doubt.
- **Test.** `LostPast.ABannedHostStillLearnsOfARemoval`; `NewMemory.IsNotAdmittedOnTheWordOfADeviceThatMayHaveBeenRestored`, which had demanded the fault and is now stricter.
- **A second case.** A removed device that was cut off and never restarted counted as a survivor for a manager with the old `cluster.toml`. Each device now shows which devices its own file lists as removed, and those count for nobody (`IsNotAdmittedOnTheWordOfADeviceThatItKnowsToBeRemoved`; `never_restarted` in `test_lost_policy.py`).
- **A third case.** The wiped devices had the old file too, so only the agents knew of the removal. Agents give up a removed device, so a manager now seeds no new memory from a device that has had hosts, if none has beaten there for 3 s
  (`IsNotAdmittedOnTheWordOfADeviceThatItsHostsHaveLeft`; `never_restarted`). While a manager is down and no host runs, new memory therefore waits for either (`needs_no_absent_manager`). A command that adds a device does not wait.
- **What is left.** The same, if a host that does not know of the removal beats on the removed device. That case of the test is expected to fail.
- **Why no fix keeps the other promises.** Take two devices and two managers, and cut device 1 and manager 1 off from the rest. In one run nothing else happens. In the other, device 1 is removed and a host is banned. In both, manager 0 then dies, and device 0
  comes back empty with its old file. Device 1, manager 1, the new memory and a host with the old file cannot tell the runs apart. So either the new memory waits for manager 0 in both, though a device that serves is promised to suffice, or the ban waits for manager 1, though one manager's disk is.
- **Closed since,** by [a quorum of managers](../quorum.md), which gives up both promises of that proof. No device vouches for another any more. Every case of `never_restarted` passes, and `IsAdmittedOnTheWordOfTheManagersAndOfNoOtherDevice` has replaced the unit tests above.
