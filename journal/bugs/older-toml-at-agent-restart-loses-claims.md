# An agent that restarted with an older cluster.toml lost a device's claims

Found by a model that tested the daemons' control of the pool.

**How it showed.** A host's file was put back to one from before a device was added. At the agent's next restart its workers lost every claim on that device.

**Cause.** The new agent kept only the devices in its file, and its first grant stopped the workers' beats on all devices.

**Fix.** The agent saves each device's site, and resumes on every device where a living worker has a seat. `health` names a host whose file lacks one.
A worker now stands in on a device until the new agent has given it a credential for that device.

**Cost.** `state.json` has one more field.

**Tests.** `AgentTest.KeepsADeviceThatAnOlderListLacksForAsLongAsItsWorkersLive` and `WorkersStandInOnADeviceUntilTheNextAgentHasReachedIt`.
