# An agent that restarts with an older cluster.toml loses the hand-overs on the device that it lacks

Open. Found by a model that tested the real programs.

**How it shows.** A hand-over waits on an added device, for a host with no worker. Its agent restarts with the file from before the addition, and gets the right one 6 s later. The host is fenced there for silence, and the offer is freed.

**Cause, by reading.** `Agent::with_seated` resumes on an unlisted device only if a living worker has a seat there.

**Suggested fix.** Resume on every attachment that has served and is not removed. No fix has been tried.

**Test.** `test_a_hand_over_waits_on_a_device_that_a_restarted_agents_file_lacks` in `tests/agent/test_open_agents.py` is expected to fail.
