# A ban left its sweep to a manager that then died

- **Found by** a model that tested the fixes, as a lead.
- **How it showed.** The only host was banned, the only manager died before it had swept, and the blocks stood.
- **Cause.** `tenure ban` [swept only if no manager had answered](banned-hosts-agent-never-sweeps.md).
- **Fix.** It also sweeps when the ban is complete.
- **Cost.** The command lasts until the blocks are free.
- **Test.** `dies_before_it_has_swept` in `test_agent_restarts.py`.
