# A rotation restarted an agent that could not keep its workers

- **Found by** a model that tested the operator's commands.
- **How it showed.** Its run folder had been removed, and `health` said what a restart would cost. `keys rotate` restarted it, and exited with 0.
- **Cause.** Only devices were checked before a restart.
- **Fix.** Agents are too. The first form of the fix passed by chance: a device that has just restarted has no notice yet, so the command now waits for one.
- **Cost.** Up to 1 s in a rotation.
- **Test.** `tests/commands/test_up_endings.py`, `test_a_rotation_restarts_no_agent_whose_workers_would_lose_their_claims`.
