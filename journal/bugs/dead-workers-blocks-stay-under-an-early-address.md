# Dead workers keep their blocks while their host has a device's next or a wrong address

Found by a model that tested the real programs.

**How it shows.** A host's file has an address at which the device is not, and its agent beats on at the old one. One of its two workers is killed. Its blocks are still owned after 70 s, and the other's claim is refused as `full`.

**Cause.** `Agent::follow` destroys the `IncarnationKeeper` as soon as the address is edited. `DeviceAgent::beat_at` keeps the incarnation alive, but fences and sweeps no slot.

**Fix.** `beat_at` was a second, poorer keeper, and is gone. A whole `IncarnationKeeper` now runs where the device last was, until the listed address answers. So it also asks for grace there when it stops, and the pacemaker covers it.

**Tests.** `test_a_dead_workers_blocks_come_back_while_its_host_has_a_devices_next_address` in `tests/agent/test_healthy_hosts.py`, and `AgentTest.CleansUpAndAsksForGraceWhereADeviceWas`.
