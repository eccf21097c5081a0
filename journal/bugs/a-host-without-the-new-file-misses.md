# A host that had not heard of a new device missed values on the old ones

- **Found by** a model that tested the operators' tools. That host missed 132 of 300 values, none of which lay on the new device.
- **Cause.** Their hints did. Only hosts that knew of the change asked every member.
- **Fix.** A call also loads the managers' count of devices, at most every 100 ms. While that is above its own, a miss asks every member.
- **What is left.** Such misses go on until a manager has the new file.
- **Cost.** One more small load now and then, in a request that the call makes anyway.
- **Test.** `test_a_host_that_has_not_heard_of_a_new_device_finds_the_values_on_the_others`.
