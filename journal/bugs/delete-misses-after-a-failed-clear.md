# A delete missed a value that was set after a failed clear

- **Found by** a model that tested the connectors of 0.5.0.
- **How it showed.** A clear failed while device 0 was paused, and a value was set. Afterwards `delete` returned False, and the value still hit.
- **Cause.** Only device 1 had the new epoch, and a call that asked only device 0 went back to the old one.
- **Fix.** A delete compares every device's epoch, and says `None` unless all agree. A process asks all devices before it goes back, and after its own clear. A set that could not reach a device has its keeper pass the epoch on.
- **Attempts.** Raising the devices to a process's last epoch was rejected: after a loss of memory that could undo a clear that succeeded.
- **Cost.** A delete loads 8 bytes from each device, in a round trip that it makes anyway.
- **Test.** `test_a_delete_finds_a_value_that_was_set_after_a_clear_that_reached_one_device`.
