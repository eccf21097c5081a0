# Workers' rings got a device killed in its cgroup

**Found** by a model that tested 0.5.0 against its surroundings. Under a limit of 512 MiB, 128 workers wrote and read their blocks, and the kernel killed the device.

**Cause.** A ring's page counts against whoever touches it first. For replies that was the device, long after it had granted that memory.

**Fix.** A worker touches those pages as it maps the ring. Buffers for sockets had a fixed limit of 512 MiB, which now follows the cgroup's; no test covers that.
Counting rings against the capacity was rejected, since workers connect after blocks are granted and would have to be refused.

**Cost.** Each ring for data takes 512 KiB when it opens, where it took that only if as much was read. Workers of 0.5.0 still leave it to the device.

**Test.** `Ring.TheDeviceIsFirstToTouchNoPage`.
