# Workers that are paused after their agent has stopped are fenced

Found by a model that compared the operators' pages.

- **How it shows.** An agent gets SIGTERM, and then every worker of its host is paused. The host is fenced after 5 s, where a stopped agent is promised 60. Its workers are told, and no block has two holders.
- **Cause.** The workers beat for the host, and the pool cannot tell a stall from a death. Blocks of workers that die after the SIGTERM must be free within 10 s.
- **A failed attempt.** The agent and its workers asked for the whole 60 s. The test below then passed, and `test_blocks_come_back_soon_when_the_workers_die_after_their_agent_stopped` failed. It was left out.
- **Fix.** A dead worker's kernel hangs up, and a paused one's does not. So the device refuses that fence while a worker's connection is open, until 60 s after the last beat. See [who vouches for a host](../who-vouches-for-a-host.md).
- **Cost.** A host that loses power or is cut off after the SIGTERM, and before its workers end, keeps its blocks for 60 s instead of 5. So does one whose device restarts within those 5 s.
- **Tests.** `tests/agent/test_stopped_agent.py`, and `StoppedAgent.*`.
