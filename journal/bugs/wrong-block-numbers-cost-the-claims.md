# A wrong size in a host's cluster.toml cost it its claims

Found by a model that tested leads from earlier reports.

**How it showed.** A running host's file gave a device another size for 6 s. The host was fenced, though the documents say that its claims are only out of reach.

**Cause.** The agent dropped its working attachment for the new numbers, which the device refused. Nobody beat meanwhile.

**Fix.** The agent saves where each device last answered, and beats there until the device answers where the file says. That covers a wrong address too, and a restart with the wrong file.
Keeping the whole old attachment was rejected: workers would then use one device by its old numbers and another by its new, and two blocks could share a number.

**Cost.** A host with a wrong file is no longer fenced, so it keeps blocks that it cannot reach, a dead worker's too, until the file is mended. `health` names it.

**Tests.** `AgentTest.BeatsWhereADeviceWasUntilItAnswersWhereItIsSaidToBe`, and `wrong_block_numbers` in `test_agent_restarts.py`.
