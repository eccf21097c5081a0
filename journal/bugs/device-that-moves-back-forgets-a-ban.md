# A device that moved back to its first memory served a banned host

- **Found by** a model that recorded histories.
- **How it showed.** A pool's only device moved to a spare, a host was banned, and the device returned to its first machine, which had not rebooted. The host got that address before the managers did, and claimed. A fence that had been ordered meanwhile was then carried out there too.
- **Cause.** The first memory still admits hosts, by the policy that it had. The fence is what any device gets that was away.
- **Why it is open.** That server was stopped all the while, so nobody could mark its memory. When it starts, it cannot tell this from a restart with every manager dead, after which hosts must be able to attach. Agents could bear witness, but a banned host that has rebooted knows nothing, and may be the first to connect. Once a manager arrives, the ban holds again.
  The runbook now has the step that avoids it, `tenure down` on that machine.
- **Test.** `test_a_device_that_returns_to_its_first_memory_keeps_a_ban` in `tests/cluster/test_two_servers.py` is expected to fail.
