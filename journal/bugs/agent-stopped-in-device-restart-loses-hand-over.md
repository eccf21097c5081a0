# An agent that is stopped while its device is away loses a waiting hand-over

- **Found by** a model that tested the fixes to hand-overs and fences.
- **How it showed.** The device restarted or stalled for 2.5 s, and the receiver's agent, with no worker, got SIGTERM. It left after 1 s, the host was fenced for silence, and the confirmed hand-over was gone.
- **Cause.** With no workers the agent counts as relieved by them, so it does not wait to record [its grace](agent-restart-destroys-waiting-hand-over.md).
- **Fix.** **Open; none was tried.** It could wait as it does for a paused worker, if blocks were on offer when it last looked. Always waiting would hold up every shutdown beside a dead device for 60 s.
- **Cost.** None.
- **Test.** `tests/cluster/test_open_policy.py`, expected to fail: `stopped_while_its_device_stalled`.
