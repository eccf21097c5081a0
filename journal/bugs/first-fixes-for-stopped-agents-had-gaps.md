# The first fixes for stopped and misled agents had gaps

A model that tested [those fixes](../who-vouches-for-a-host.md) on the real programs found these before any release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Gives to a host whose file lacked the device succeeded, no accept saw them, and `health` was clean | The agent kept its incarnation there, but told nobody | Once that proves live, the device counts as any other that the file lacks | `AgentTest.KeepsItsIncarnationOnADevice*` |
| Hosts had no grace for a new address if each manager was restarted with its new file | Only the process knew the last address | A manager tells the device whenever its disk has a former one | `test_healthy_hosts.py`: `manager_that_starts` |
| A host 1 s away was fenced when it got an address early | The keeper was made anew, with two handshakes before its first beat | The working keeper is handed on | `AgentTest.MissesNoBeat*` |
| A right file was blamed, and SIGTERM took 60 s | A keeper at a dead old address still counted | It counts only while it is heard | `AgentTest.NeitherBlamesItsList*` |
| A dead worker's forked child kept its blocks for 60 s | The child had its connections | A child loses every open link's socket | `test_stopped_agent.py`: `child` |
| That fix then replaced a child's own files at its next fork | The child still had the sockets' numbers on its list | It forgets them | `Unforked.IsLostToAChild*` |
| An agent with an older run folder was shut out for 60 s | Open connections held off its own fence too | They hold off only a manager's | `StoppedAgent.MayFenceThatWorker*` |
| A worker that had been paused once kept its blocks for 51 s after its death | The whole grace was given at once | It is given 5 s at a time | `StoppedAgent.LosesTheRest*` |
| With 32 paused workers and 64 devices, the last slots' deaths went unseen | The introductions overflowed the socket's buffer | A seat is two small numbers | None here: it needs 64 devices |
| A process with many workers ran out of descriptors | Each had a copy of every other's file | A process keeps one of each | `test_stopped_agent.py`: `share_the_files` |
