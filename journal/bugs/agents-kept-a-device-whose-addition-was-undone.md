# Agents kept a device whose addition was undone

Found by a model that tested the real programs. After a mistaken `device add` was undone, `health` said that every host's file lacked the device, and new workers were still told of it.

**Cause.** An agent kept every device that it had heard of, in case the file was only old.

**Fix.** It drops a trailing one to which it has never sent an attach, since nothing can be lost there.

**Test.** `AgentTest.ForgetsADeviceThatNeverRanOnceTheListLacksIt`.
