# `up` restarted no daemon while its folder was read-only

- **Found by** a model that tested the operator's tools.
- **How it showed.** An agent that crashed stayed dead, and its host was fenced and lost its claims.
- **Cause.** `up` could not open the file for the agent's output, and took that for a reason not to start it.
- **Fix.** The output then goes to `RUNTIME/logs/`. The daemon still starts from the real folder, so a manager reads its policy.
- **Cost.** None. A device still exits if it cannot open its access log for writing, and `up` tries again until it can.
- **Test.** `tests/commands/test_up_endings.py`, `test_up_restarts_daemons_while_its_folder_is_read_only`.
