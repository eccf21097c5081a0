# A test of bans waited for one counter

Found by a run of CI on a crowded machine. It is a wrong test, and no fault of the product.

`test_a_ban_that_succeeds_on_a_restored_device_holds` restarts a device, changes a ban six times, and then waited for the counter 6 on a manager's disk. The wait timed out.
When the first ban comes before the device is sure, the command makes a leap, and the counter ends at 263. That was so in two of six runs that printed it.

The test now waits until both managers' disks are alike, since one of them has the last change. What it asserts is unchanged.
