# Old copies of `cluster.toml` did harm between the runbook's steps

Found by models that tested the core and the operator's tools. The tests are in `tests/policy/test_files_that_lag.py`, and `LaggingDevice.ThatWasRemovedWhileAwayKeepsNoPartOfAQuota`.

| How it showed | Cause | Fix |
|---|---|---|
| After `device remove`, hosts got neither their share nor their quota until a manager had the new file | An earlier fix ended fences for silence on a removed device. Hosts stayed live there, so managers looked there for their records | Shares and allotments leave out a device that the policy removes |
| Meanwhile every host was reported as stalled | The same: they are silent there | So does a host's state |
| A device and a manager that were replaced from `machines/` lifted a ban, and shrank the quorum to one | Managers are added by hand, and nothing told those copies. The two replacements founded a pool of their own | Each complete change of policy gives those folders the admin folder's file, if the pool has as many managers as that |
| A replaced device let a former member into the shared cache | The same, for `share_cache` | [The policy keeps the end of a membership](../edits-of-members.md). A warning in `health` and the runbook came first, and left the hole open. The test is in `tests/cache/test_members.py` |
| After a move, a replaced lone manager founded a pool on the old server | The same, for `address` | A move is such a change |

- **Not chosen.** `health` names such copies, but that alone leaves the trap in place. Symbolic links do not survive `tar` or `rsync -a`.
- **Failed first.** `health` and `status` copied the file too, which broke their promise to change nothing, and kept an edit that was then undone. And managers raised an alert about members from their own file, which need not have them.
- **What is left.** A copy that was taken out of `machines/` before the pool grew is an old file like any other. What a lone manager does with such a file and no disk has [its own page](second-pool-on-a-rebooted-old-server.md). Other edits by hand reach `machines/` only with the next change of hosts or devices.
