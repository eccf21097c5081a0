# A host with no worker that gets a device's new address early loses its hand-overs

Found by a model that tested the real programs.

**How it shows.** A hand-over waits for a host that has no worker just then. The host gets the device's new address 6 s before the managers and the device. It is fenced for silence, and `accept` finds nothing.

**Cause.** `DeviceAgent::beat_at` beats at the old address only while the host has workers. It ignores `HeadRecord::offered`.

**Fix.** It stopped beating because only a fence could free dead workers' blocks there. [A whole keeper](dead-workers-blocks-stay-under-an-early-address.md) frees them itself, and so never stops.

**Tests.** `test_a_hand_over_waits_for_a_host_that_has_a_devices_next_address` in `tests/agent/test_healthy_hosts.py`.
