# Confirmed shared values vanished after a rolling restart of the devices

- **Found by** a model that tested the cache. 0.5.0 did not have it.
- **How it showed.** A namespace was opened while one device was down, and first set while the other was. When that returned, all 100 values missed.
- **Cause.** Opening made an epoch on the one device. Only keepers with values pass an epoch on, so the other device later made a second. First epochs fall with time, so that a blank device clears nothing, and the earlier one won.
- **Fix.** While a device is silent, only a set begins an epoch. Other calls miss, which is true.
- **Not chosen.** Offering the process's last epoch to a blank device would undo a clear that the process had not heard of.
- **Cost.** Until its first set, each call in a new namespace asks every device while one is silent. Two hosts that each first set with only the other's device away still make two epochs.
- **Left open in 0.5.1.** A tester of the fix added a device while a namespace was open and empty, and restarted the old one. 100 sets made a second epoch on the new device, and missed once the old one was back. The test is `test_a_value_that_is_set_on_a_blank_device_outlasts_the_return_of_an_older_one`.
- **Attempt at that.** A set failed if its cache had seen an epoch, no device in reach had one, and some device was silent. None of the 100 was then confirmed. But a healthy device took no sets for as long as the other was away, which `test_a_blank_device_beside_a_silent_one_clears_nothing` forbids, and a new process could still lose its values. It was undone. Having keepers pass on the epochs of empty namespaces would close this case, but they do not know which are open.
- **Test.** `test_a_namespace_that_is_first_used_in_a_rolling_restart_keeps_its_values`.
- **Fixed since.** [A clear asks every keeper](../clear-by-asking.md), and no new value depends on an epoch.
