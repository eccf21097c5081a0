# A running device's new address gives hosts 3 s to follow, not 60

Found by a model that tested the real programs.

**How it shows.** A device with its own `listen` needs no restart when its address changes. The old address dies, the device and the managers get the new file, and the hosts get it 8 s later. They are fenced for silence, and lose their claims there.

**Cause.** The grace needs `moved_at`, which `note_address` sets only when a device starts. The managers count silence at once.

**Fix.** The device gives every live host the grace when a manager stores a new name in the word for the dialled address. Managers did that only once the device's own file had the address. Now they also do it when their own file's changes, so the device's machine may be as late as the hosts.

**Cost.** A host that dies just then, before it has followed, keeps its blocks for 60 s.

**Tests.** `test_a_host_has_a_minute_to_follow_a_running_devices_new_address` in `tests/agent/test_healthy_hosts.py`, and `Grace.GoesToEveryHostOnceWhenAManagerReachesARunningServerAtANewAddress`.
