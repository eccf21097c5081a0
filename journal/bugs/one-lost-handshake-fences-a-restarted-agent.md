# One lost handshake got a restarted agent fenced

Found by a model that tested the pool under stress.

**How it showed.** An agent was killed and ran again 1 s later. Its first connection got no answer, and the host was fenced.

**Cause.** The agent waited 2 s for that handshake before it dialled again, where beats wait 200 ms.

**Fix.** If its first look at the device has no answer after 200 ms, it keeps trying on a second connection with the beats' patience, and takes whichever answers first.
A short patience alone would never get through a slow path, and one that doubles is long again by the time that a device comes back from an outage.

**Cost.** While a device is silent, each agent that is not attached dials it five times a second.

**Test.** `AgentTest.ResumesSoonThoughItsFirstHandshakeIsLost`.
