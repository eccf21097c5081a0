# A grant with fewer devices made a worker read past its list

**Found by** a model that reviewed the worker, by reading. Another tried it, and saw no crash in the usual build.

**Cause.** An agent that restarts with an older `cluster.toml` may grant fewer devices. The worker kept its tenancies on the others, but not their tickets, and went on reading those.

**Fix.** It keeps the last ticket of a device that a grant leaves out. It costs nothing.

**Test.** `Router.KeepsTheTicketOfADeviceThatALaterGrantLeavesOut`.
