# A device's restart fences a host whose agent came back within its 60 s

Open. Found by a model that tested the real programs.

**How it shows.** An agent gets SIGTERM, on a host with a waiting hand-over or a paused worker. The device stops at second 33, the agent starts at 35, and the device at 63. A manager that reaches the device first fences the host, which loses its claims and hand-overs.

**Cause, by reading.** `Silence` counts the polls under a grace in `quiet_in_all`, and `start_over` keeps that. After 30 s only the grace holds the fence back, and it runs on through the outage.

**Suggested fix.** Do not count polls under a grace, or allow a whole timeout after a reconnection if the grace ended meanwhile. No fix has been tried.

**Test.** `test_an_agent_that_came_back_in_time_may_reconnect_to_a_restarted_device` in `tests/agent/test_open_agents.py` is expected to fail. A proxy lets the manager through first. It takes 75 s, since the grace must run out.
