# A device's restart fences a host whose agent came back within its 60 s

Found by a model that tested the real programs.

**How it shows.** An agent gets SIGTERM, on a host with a waiting hand-over or a paused worker. The device stops at second 33, the agent starts at 35, and the device at 63. A manager that reaches the device first fences the host, which loses its claims and hand-overs.

**Cause.** `Silence` counts the polls under a grace in `quiet_in_all`, and `start_over` keeps that. After 30 s only the grace holds the fence back, and it runs on through the outage.

**Fix.** Polls under a grace no longer count towards the 30 s, whether this manager made them or an earlier one.

**Tests.** `SilenceTest.AnAgentGetsAWholeTimeoutToReconnectIfItsGraceEndedInTheDevicesOutage`. `test_an_agent_that_came_back_in_time_may_reconnect_to_a_restarted_device` has it on real processes. Its first form went on failing after the fix: its proxy held the agent back for over 3 s after the manager had connected, so that fence was due.
