# Five commands did not say what they had done before they failed

Found by a model that made each step of `device move`, the extent commands and `down` fail in turn. Running each again did finish its job, and no step left two servers in use.

| Command | What it said | What it had done |
|---|---|---|
| `device move` | That no device had the change, or that it was in force | It may have taken the old server's name, so that none serves |
| `extent add` | That the device did not answer | It had made the offer. With no `--id`, a repeat made a second |
| `extent release` | The same | It had asked the host. A repeat with `--size` asks for that much more than has been given back |
| `extent reclaim` | The same | It had fenced the host |
| `down` | Only the file system's error | It had stopped every daemon |

- **Cause.** Errors came from the step that failed, which knew nothing of the earlier ones.
- **Fix.** An extent call notes what it has done so far, and `Fabric` adds that to any `Unavailable`, so programs get it too. The other two say what is left.
- **Cost.** None.
- **Tests.** `tests/commands/test_half_way.py` cuts the device off after each request of the extent commands. `Spare.AMoveThatDiesAtAnyStepLeavesAtMostOneServerAndCanBeRunAgain` ends a move after each round trip.
