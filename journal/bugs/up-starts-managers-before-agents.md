# A new `up` had its last hosts fenced before it had started their agents

- **Found by** a model that tested the operator's tools.
- **How it showed.** A pool of 160 hosts had been stopped by SIGTERM for longer than the grace, and each sync took 25 ms. About 30 hosts lost their claims.
- **Cause.** Managers were started first, and counted the silence of hosts whose turn had not come.
- **Fix.** Of the daemons that are due together, managers start last.
- **Cost.** None. The list of pids is still written after each start, since a daemon that it lacked would block a takeover.
- **Test.** `tests/commands/test_up_endings.py`, `test_up_starts_no_manager_until_it_has_started_every_agent`.
