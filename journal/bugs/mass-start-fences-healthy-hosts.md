# A mass start fenced healthy hosts

**Found** by a model that tested 0.5.0 under stress. Twenty agents started together behind a relay that took 25 new connections a second. 13 were fenced, and the pool had not settled after 30 s and 730 connections.

**Cause.** An agent attached on one link, dropped it, and had to get through the line again before its first beat, while its silence was counted. It gave a dial up after 0.2 s or 2 s and dialled again, and dead dials kept their turns. So the line only grew.

**Fix.** See [the decision](../waiting-in-line.md). The attach goes over the link that then carries beats, a client that gives up its place in line waits longer the next time, and a device admits no caller that has hung up.

**Cost.** Behind a proxy that takes bytes and loses them, a client can wait 8 s before it dials again, where it waited 1 to 3 s. A rebooted host attaches one handshake later.

**Tests.** `Crowd.*` in `agent_test.cc`. `AgentOnASlowPath.BeatsAgainThoughHandshakesTakeOverTwoSeconds` and `Overload.AWriteWhoseTurnComesAfterFourSecondsSucceeds` were expected to fail, and now pass.
