# Workers that are paused after their agent has stopped are fenced

**Open.** Found by a model that compared the operators' pages.

- **How it shows.** An agent gets SIGTERM, and then every worker of its host is paused. The host is fenced after 5 s, where a stopped agent is promised 60. Its workers are told, and no block has two holders.
- **Cause.** The workers beat for the host, and the pool cannot tell a stall from a death. Blocks of workers that die after the SIGTERM must be free within 10 s.
- **A failed attempt.** The agent and its workers asked for the whole 60 s. The test below then passed, and `test_blocks_come_back_soon_when_the_workers_die_after_their_agent_stopped` failed. It was left out.
- **What is possible.** A machine that is frozen for 30 s and one that has lost power are equally silent for the first 10, so no fix can keep both promises there.
  If only the processes are paused, their kernel still answers TCP keepalives. A device could count that as a beat, on the connection of a worker that stands in. That was not built: it needs a counterpart for rings, and a proxy would answer for a dead host.
- **Test.** `tests/agent/test_stopped_agent.py`, which is expected to fail.
