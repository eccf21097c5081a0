# An orderly restart of an agent destroyed a hand-over

Found by a model that tested the daemons' control of the pool.

**How it showed.** A give was confirmed to a host with no worker. Its agent got SIGTERM and was back after 6 s. The host had been fenced, and the contents were gone.

**Cause.** An agent asked for grace only while it had workers.

**Fix.** A stopping agent always records some grace, if only 1 ms. The managers take that to mean that it will be back, and while blocks are on offer to the host they wait 60 s
from its last beat. The first idea was for the agent to look at its offers as it stops. That misses a give that arrives a moment later, and a last worker that gives
and then leaves, as a cache's keeper does. Always asking for 60 s would keep an empty host in the pool after every shutdown.

**Cost.** A host that shuts down while blocks are on offer to it keeps all its blocks for up to 60 s, or until those offers end.

**Tests.** `AgentTest.OffersWaitForAStoppedAgent*`, and `hand_over_waits` in `test_agent_restarts.py`.

**Changed check.** The long history's `shutdown-frees-blocks` still demanded 10 s of a host to which offers kept coming, and so failed. It now counts from the last offer, for at most 60 s. The scenario has two shutdowns:
one that outlasts those 60 s, and one behind a quota that keeps offers away, which is judged as before.

A model that read that change found it looser than the manual: a host that wrongly stayed for over 10 s with nothing on offer was excused if an offer came later. It now counts from the first 10 s with no offer,
and the scenario asserts that both shutdowns were judged.
