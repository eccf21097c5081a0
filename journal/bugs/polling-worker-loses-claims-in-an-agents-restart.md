# A worker with no thread loses its claims in a clean restart of its agent

Open. Found by a model that tested the real programs.

**How it shows.** A host's only worker has `background_thread = false`, and polls every 2 s. Its agent gets SIGTERM, and is away for 15 s. The host is fenced for silence. A worker that polls every 100 ms, or never, keeps its claims.

**Cause, by reading.** The worker answers the roll call, so `Agent::stop` asks for 5 s of grace instead of 60. `StandIn::beat` then dials a new link, which takes several polls.

**Suggested fix.** Do not count a worker with no thread as able to stand in. No fix has been tried.

**Test.** `test_a_worker_that_seldom_polls_keeps_its_claims_while_its_agent_is_stopped` in `tests/agent/test_open_agents.py` is expected to fail. Its worker polls all through the roll call, and then every 4 s. A proxy holds back its new link until then.
