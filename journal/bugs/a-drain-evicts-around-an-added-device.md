# A device's drain evicted before the added device started, and as hosts heard of it

Both were found by a model that tested the operator's tools, with each unit in its own folder.

## Before it started

- **How it showed.** `device drain` right after `device add` dropped 80 of 80 values for lack of room.
- **Cause.** The policy counts an added device only once it has answered, so keepers knew of none to wait for.
- **Fix.** The command asks for no block while its file has such a device. Once that answers, it orders the drain again, which publishes the count.
- **Cost.** A mistaken entry holds a drain up until it is removed. The command failed for it before, too.
- **Test.** `test_a_drain_waits_for_a_host_that_has_yet_to_hear_of_the_new_device[False]`.

## As hosts heard of it

- **How it showed.** In 6 rounds of 10, one or two of 12 hosts lost 30% to 100% of their values, in a nearly empty pool.
- **Cause.** Hosts that have only a drained device get a share of 0. One that attached to the new device moved its blocks there before its next figures came, and the old ones made them a debt.
- **Fix.** While any device is left out of the shares, a host's figures count no device that it lacks.
- **Test.** `WaterLevelTest.HostsThatHaveOnlyADrainedDeviceOweNothingOnTheNext`.
