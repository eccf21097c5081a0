# An agent that was stopped while its device was away lost a waiting hand-over

- **Found by** a model that tested the fixes to hand-overs and fences. A model that checked histories found three cases that the first fix missed.
- **How it showed.** The device restarted or stalled for 2.5 s, and the receiver's agent got SIGTERM. It left after 1 s, the host was fenced for silence, and the confirmed hand-over was gone.
  The agent had no worker, or its last one closed before the device was back, or one joined that had no ticket for that device, or the agent had started during the outage.
- **Cause.** The agent left it to its workers to record [its grace](agent-restart-destroys-waiting-hand-over.md) on a device that was away, and none did.
- **Fix.** It waits up to 60 s for each device on which it has attached since the boot, whatever its workers do. Meanwhile it renews its grace on the other devices, and repeats its grants, since workers stand in for 60 s from the last.
  After 2 s it says what it waits for, and from then on a second signal ends it.
- **Tried first.** Waiting only if it had seen offers or been rung. A give is confirmed before its ring is sent, so a device that died just then still lost the hand-over. The managers could instead spare every
  silent host with offers, but gives to a dead host would then be confirmed for 60 s, where they are refused after 3. Waiting only with no workers left the three cases.
- **Cost.** Beside a dead device, an agent takes 60 s to stop, or 2 s and a second signal, where it took 1 s. It serves meanwhile. `tenure down` kills it after 5 s.
- **Changed checks.** `keeps_its_grace` in `test_agent.py`, and one fault of the history's `recoveries`, need the agent gone before the device is back. They now send the second signal, and judge as before.
- **Tests.** `StoppingAgent.*`, `AgentTest.WaitsForADeviceThatIsAwayIfItHasNoWorker` and `ItsWaitForADeadDevice`, and `its_device_was_away` and `a_second_signal` in `test_agent_restarts.py`.
