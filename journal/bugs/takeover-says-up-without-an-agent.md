# A takeover said "Up" although an agent could not start

- **Found by** a model that tested the operator's tools.
- **How it showed.** One key file was torn. `up --detach` stopped that host's running agent and exited with 0, and the host lost its claims when its grace ended.
- **Cause.** A host counted as attached if it was live, which it stays for a while without an agent. Nothing read the keys before the old daemons were stopped.
- **Fix.** A host counts once it has beaten since the wait began and has no grace. Only an agent clears a grace, and workers that beat in its place renew it. `host add` and `host replace` wait in the same way. A takeover reads every key before it stops anything.
- **Cost.** The wait can take one more beat, 0.25 s. A takeover that fails for another reason stops every daemon and keeps the memory, for the next `up`.
- **Test.** `tests/commands/test_up_endings.py`, `test_a_takeover_with_a_torn_key_stops_nothing` and the next.
