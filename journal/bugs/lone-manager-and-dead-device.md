# A lone manager and a dead device waited for each other

- **Found by** a model that tested the operator's tools of 0.5.0.
- **How it showed.** After a power cut that one of two devices did not survive, the other stayed `new`, and `device remove --force` refused.
- **Cause.** The manager waited for the dead device, the new memory for the manager, and the removal for a device that had the policy.
- **Fix.** New memory may carry a removal, as it may a move.
- **Cost.** None.
- **Tests.** `OldFile.WithADeadDeviceIsMendedThroughNewMemory` and `test_a_dead_device_can_be_removed_after_a_power_cut_with_one_manager`.
