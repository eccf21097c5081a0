# A machine that waits for its head takes it on a device that was added meanwhile

Found by a model that tested the real programs.

**How it shows.** Of two machines with one head, the earlier waits. Device 1 is added, the later machine claims there, and the empty device 0 is drained and removed. The waiting agent then attaches on device 1, so the later machine loses its claim and is shut out. A restart of the waiting agent while device 0 stalls does the same.

**Cause.** `DeviceAgent::try_to_attach` takes a live incarnation for a rival's only on a device where it has itself served. Elsewhere only `rivals` holds it back, which a removal or a restart empties.

**Fix.** An agent that has seen a rival beat saves `outranked` in its state. Until its next boot it takes any live incarnation but its own for a rival's, on every device.

**Tests.** `test_a_machine_that_waits_for_its_head_does_not_take_it_on_an_added_device` in `tests/agent/test_healthy_hosts.py`, and `AgentTest.ThatHasLostItsHeadUnseatsNobodyOnAnAddedDeviceEvenAfterARestart`.
