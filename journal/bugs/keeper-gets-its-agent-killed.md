# An agent was killed for its keeper's memory

- **Found by** a model that tested 0.5.1.
- **How it showed.** Under a limit of 32 MiB the kernel killed the agent as 300,000 small values were set, and every value was lost.
- **Cause.** The agent started the keeper in its own control group, which then paid for the index.
- **Fix.** An agent whose limit is below 2 GiB, which holds the largest index, starts none and logs why. The user then starts it, or is told to run it as a service. Capping the index instead would have made a cache evict beside free room.
- **Test.** `test_an_agent_starts_a_keeper_only_if_its_limit_has_room_for_a_full_index`.
