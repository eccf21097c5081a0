# An agent that was stopped while its device was away lost a waiting hand-over

- **Found by** a model that tested the fixes to hand-overs and fences.
- **How it showed.** The device restarted or stalled for 2.5 s, and the receiver's agent, with no worker, got SIGTERM. It left after 1 s, the host was fenced for silence, and the confirmed hand-over was gone.
- **Cause.** With no workers the agent counted as relieved by them, so it did not wait to record [its grace](agent-restart-destroys-waiting-hand-over.md).
- **Fix.** It waits up to 60 s for each device on which it is attached, as it does when a worker is paused. Meanwhile it renews its grace on the other devices, where that used to run out during the wait.
  After 2 s it says what it waits for, and from then on a second signal ends it.
- **Tried first.** Waiting only if it had seen offers or been rung. A give is confirmed before its ring is sent, so a device that died just then still lost the hand-over. The managers could instead spare every
  silent host with offers, but gives to a dead host would then be confirmed for 60 s, where they are refused after 3.
- **Cost.** Beside a dead device, an agent with no worker takes 60 s to stop, or 2 s and a second signal. `tenure down` kills it after 5 s.
- **Tests.** `AgentTest.WaitsForADeviceThatIsAwayIfItHasNoWorker`, and `its_device_was_away` and `a_second_signal` in `test_healthy_hosts.py`.
