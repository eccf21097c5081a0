# A running device's new address gives hosts 3 s to follow, not 60

Open. Found by a model that tested the real programs.

**How it shows.** A device with its own `listen` needs no restart when its address changes. The old address dies, the device and the managers get the new file, and the hosts get it 8 s later. They are fenced for silence, and lose their claims there.

**Cause, by reading.** The grace needs `moved_at`, which `note_address` sets only when a device starts. The managers count silence at once.

**Suggested fix.** Let a manager that reaches the same memory at a new address give the grace. No fix has been tried.

**Test.** `test_a_host_has_a_minute_to_follow_a_running_devices_new_address` in `tests/agent/test_open_agents.py` is expected to fail. Two proxies stand for the two addresses.
