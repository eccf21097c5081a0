# A stream of gives stalled the receiver's agent

Found by a model that tested the guards and bad input.

**How it showed.** About 2,000 gives a second went to a host with 32 workers. A dead worker's blocks took up to 5 s to come back, and the host was sometimes fenced.

**Cause.** Each give rings the agent, which printed and sent a message to every worker for each ring, on the loop that beats.

**Fix.** Rings are merged: the agent notes the device, tells the workers once, and rests 100 µs for each message that it sent. And no work on that loop can now stop the beats,
because of [the pacemaker](../the-pacemaker.md).

**Cost.** The first ring is passed on at once. In a stream, the next waits up to 3 ms for each device that rang, on a host with 32 workers.

**Test.** `stream_of_rings` in `test_agent_restarts.py`.
