# `up` restarted no daemon after a move to another file system

- **Found by** a model that tested the operator's commands.
- **How it showed.** An agent that died after the move stayed dead until a command used the new path, so its host was fenced. A spoilt `cluster.toml` did the same.
- **Cause.** Daemons read the configuration and the keys by path, and nothing can know the new one.
- **Fix.** `up` remembers both, and while its folder is of no use it starts daemons from a stand-in folder on tmpfs. It restarts them once the folder is back. Such a manager has no disk, since a change that it confirmed would be lost. The list of pids now goes to the runtime folder that `up` started with, which the old path may no longer name.
- **Cost.** A device that restarts meanwhile makes a new log at the old path, which stays there.
- **Test.** `tests/commands/test_up_endings.py`, `test_up_restarts_daemons_straight_after_a_move_to_another_file_system` and the next.
