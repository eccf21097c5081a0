# An agent that restarts with an older cluster.toml loses the hand-overs on the device that it lacks

Found by a model that tested the real programs.

**How it shows.** A hand-over waits on an added device, for a host with no worker. Its agent restarts with the file from before the addition, and gets the right one 6 s later. The host is fenced there for silence, and the offer is freed.

**Cause.** `Agent::with_seated` resumes on an unlisted device only if a living worker has a seat there.

**Fix.** [The same keeper](dead-workers-blocks-stay-under-an-early-address.md) runs on each unlisted device on which the agent has attached. Workers are told of the device once that incarnation proves live. Telling them at once would have kept a device whose addition was undone in their grants until the next boot.

**Cost.** After such an undoing, the agent dials the old address until its host reboots.

**Tests.** `test_a_hand_over_waits_on_a_device_that_a_restarted_agents_file_lacks` in `tests/agent/test_healthy_hosts.py`, and `AgentTest.KeepsItsIncarnationOnADeviceThatNeitherTheListNorAWorkerHas`.
