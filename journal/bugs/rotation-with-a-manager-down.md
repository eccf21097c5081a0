# A key rotation with a manager down stopped the pool

- **Found by** a model that tested the operator's tools of 0.5.0.
- **How it showed.** With one of three managers down, the operator restarted what `keys rotate` named. It exited with 0, and both devices were `waiting`.
- **Cause.** A manager that restarts needs both others, and a device needs two that are ready. The command looked at neither, and counted a waiting device as done.
- **Fix.** It does not begin, and names no restart, unless enough managers could confirm it. It names those that are missing, and goes on only once every device serves.
- **Not chosen, or guessed wrong.** The first version also held back a device that served nobody. That one may be waiting for just the new keys, so it is named first. It also missed that under `up` all managers restart together, which ended a quorum of five with one away. They now take turns if any is away.
- **Cost.** Of two or three managers, all must run for a rotation.
- **Tests.** `test_a_rotation_names_no_restart_that_the_managers_could_not_confirm` and `test_a_rotation_under_up_keeps_the_quorum_with_one_of_five_managers_away`.
