# A device brings another pool's policy in its memory (open)

**Found** by a model that tested 0.6.0. A server left one pool with no reboot and no `tenure down`, and was added to another at the same index and size. That pool's managers merged the first one's whole policy. It lost every claim, and stayed out of service.

**Cause.** A device keeps memory whose geometry and file match. Only its keys say whose it is, and the memory outlives them.

**Not fixed.** The superblock could hold fingerprints of the roots that the device last admitted, and a device with none of them could refuse to start, as it does for another geometry. It must not wipe, since the keys may be the mistake. That was not built: it belongs with the memory's next change of format, which also has to name the machine.

**Test.** `test_a_device_does_not_bring_another_pools_policy_in_its_memory`, an expected failure.
