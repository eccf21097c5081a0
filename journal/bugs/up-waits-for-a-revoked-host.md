# After an interrupted `host replace`, `up` stopped a healthy pool

- **Found by** a model that tested the operator's commands.
- **How it showed.** Each `up` waited 60 s for the host whose key was revoked, and then stopped every daemon. The command could not be repeated without them.
- **Cause.** `up` waited for every host that was not banned.
- **Fix.** It does not wait for one whose key the pool has revoked.
- **Cost.** None.
- **Test.** `tests/commands/test_up_endings.py`, `test_up_takes_over_after_an_interrupted_replacement`.
