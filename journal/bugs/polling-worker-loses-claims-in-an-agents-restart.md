# A worker with no thread loses its claims in a clean restart of its agent

Found by a model that tested the real programs.

**How it shows.** A host's only worker has `background_thread = false`, and polls every 2 s. Its agent gets SIGTERM, and is away for 15 s. The host is fenced for silence. A worker that polls every 100 ms, or never, keeps its claims.

**Cause.** The worker answers the roll call, so `Agent::stop` asks for 5 s of grace instead of 60. `StandIn::beat` then dials a new link, which takes several polls.

**Fix.** To the pool such a worker is a paused one, and [its open connection](workers-paused-after-their-agent-stopped-are-fenced.md) now speaks for it. Leaving it out of the roll call would have made each shutdown of its host take 60 s.

**Tests.** `test_a_worker_that_seldom_polls_keeps_its_claims_while_its_agent_is_stopped` in `tests/agent/test_healthy_hosts.py`.
