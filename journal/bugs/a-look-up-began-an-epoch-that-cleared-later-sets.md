# Confirmed shared values vanished after a rolling restart of the devices

- **Found by** a model that tested the cache. 0.5.0 did not have it.
- **How it showed.** A namespace was opened while one device was down, and first set while the other was. When that returned, all 100 values missed.
- **Cause.** Opening made an epoch on the one device. Only keepers with values pass an epoch on, so the other device later made a second. First epochs fall with time, so that a blank device clears nothing, and the earlier one won.
- **Fix.** While a device is silent, only a set begins an epoch. Other calls miss, which is true.
- **Not chosen.** Offering the process's last epoch to a blank device would undo a clear that the process had not heard of.
- **Cost.** Until its first set, each call in a new namespace asks every device while one is silent. Two hosts that each first set with only the other's device away still make two epochs.
- **Test.** `test_a_namespace_that_is_first_used_in_a_rolling_restart_keeps_its_values`.
