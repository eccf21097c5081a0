# Nobody swept a banned host's blocks

- **Found by** a model that checked histories.
- **How it showed.** With the managers down, the only running host was banned. Its blocks still awaited a sweep after 12 s.
- **Cause.** Only a live incarnation may sweep, and a banned host has none.
- **Fix.** `tenure ban` sweeps if no manager has answered it.
- **Cost.** Such a command takes a little longer to exit with 1.
- **Test.** `tests/agent/test_agent_restarts.py`: `a_ban_with_no_manager`.
