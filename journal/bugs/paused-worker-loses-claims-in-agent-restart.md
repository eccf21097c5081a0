# A paused worker lost its claims 5 s after its agent stopped

Found by a model that tested the daemons' control of the pool.

**How it showed.** A worker was paused, and then its agent got SIGTERM. The host was fenced after 5 s, where the documents give 60.

**Cause.** The agent took every worker that had joined it for one that would beat in its place, and so asked for only 5 s of grace.

**Fix.** A stopping agent first asks each worker a question, and relies on them only if all answer within 1 s. The question is an ordinary `ask`, which
workers of earlier versions answer too. Having workers acknowledge the grant that tells them to stand in would not do: those that run would then
overwrite the agent's 60 s with their own 5.

**Cost.** With a paused worker, or an idle one that has no background thread, the agent takes 1 s longer to stop, and a shutdown frees the host's blocks after 60 s.

**Tests.** `AgentTest.AsksForAllItsGraceIfAWorkerHasPausedSinceItJoined`, and `paused_when_its_agent_stops` in `test_agent_restarts.py`.
