# A device's stall ends a hand-over's wait for a stopped agent

Found by a model that tested the real programs.

**How it shows.** A hand-over waits for a host whose agent has had SIGTERM. The device pauses for 12 s, and the host's last worker closes meanwhile. The host is then fenced for silence and the offer is freed, though the agent is back after 26 s.

**Cause.** `end_of_grace` infers that the agent is stopped from `heard_at < grace_until + 5 s`. A worker's beat counts its grace from the device's previous reply. If it arrives over 10 s late, the host looks as if its agent had come back and crashed.

**Fix.** When a worker's beat arrives, the device raises a grace that has lapsed to the present. That adds no time, and keeps the inference true.

**Tests.** `test_a_hand_over_waits_for_a_stopped_agent_though_a_workers_last_beat_is_late` in `tests/agent/test_healthy_hosts.py`, and `StoppedAgent.SeemsStoppedHoweverLateAWorkersBeatIs`.
