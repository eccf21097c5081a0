# A host with no worker that gets a device's new address early loses its hand-overs

Open. Found by a model that tested the real programs.

**How it shows.** A hand-over waits for a host that has no worker just then. The host gets the device's new address 6 s before the managers and the device. It is fenced for silence, and `accept` finds nothing.

**Cause, by reading.** `DeviceAgent::beat_at` beats at the old address only while the host has workers. It ignores `HeadRecord::offered`.

**Suggested fix.** Beat on while something is on offer. No fix has been tried.

**Test.** `test_a_hand_over_waits_for_a_host_that_has_a_devices_next_address` in `tests/agent/test_open_agents.py` is expected to fail. Nobody answers at its new address, and the host then gets the old one back.
