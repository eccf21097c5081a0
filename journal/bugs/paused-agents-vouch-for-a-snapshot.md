# Agents that were paused vouched for a snapshot, and a ban was lost

- **Found by** a model that tested the fixes to restores.
- **How it showed.** Most agents paused just as a device's snapshot was made, and woke after it was put back. With the up-to-date manager away, `tenure ban` exited with 0, and lost to an earlier unban when that manager returned.
- **Cause.** Those agents see what they would after a plain restart, so their marks ended the device's doubt.
- **Fix.** Marks still let a change complete, but only every manager's disk, or a device that is sure, makes a device *sure*. The first command that finds no device sure makes the counters leap, so its change outranks the lost past's.
- **Not chosen.** Waiting for every manager is exact, but one dead manager and one restart would then fail every command. Letting an agent vouch only if it was never paused or cut off would do the same after any stall of the device.
- **Cost.** 256 of 16 million counters for each restart that is followed by a command while a manager is down, and two CASes by each manager after any restart.
- **What is left.** A lost past that [leapt too](unspread-changes-override-a-later-one.md).
- **Tests.** `RestoredDevice.LosesNoChangeThoughAgentsVouchForItWrongly`; `most_agents_paused` in `test_lost_policy.py`.
