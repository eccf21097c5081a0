# Sixteen bad messages got a host fenced

Found by a model that tested the guards and bad input.

**How it showed.** Sixteen connections each sent the agent 126 KiB of `[{},{},...]`. It took 6 to 9 s to refuse them, and sent no beat meanwhile.

**Cause.** The depth of a message was limited by a callback of the JSON parser, which then scans the parent array again after each object.

**Fix.** The message is parsed plainly and its depth checked afterwards, both in linear time. One that is too deep is refused, where its deep parts were dropped.
[The pacemaker](../the-pacemaker.md) covers whatever else a peer may find. It costs nothing.

**Test.** `long_list_of_objects` in `test_agent_restarts.py`.
