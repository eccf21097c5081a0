# Any local account could stop a host's cache

- **Found by** a model that tested the guards.
- **How it showed.** An outsider locked `.cache.service`. One keeper stopped, and the next could not start.
- **Cause.** The lock files were readable to all, and `flock` needs no more.
- **Fix.** They get the owner, group and mode of the agent's socket, also if an earlier keeper of the same user made them.
- **Cost.** The keeper waits for the agent's socket before it takes its locks. An outsider who opened such a file before the upgrade keeps that descriptor.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_only_those_who_may_join_the_agent_can_open_the_keepers_locks`.
