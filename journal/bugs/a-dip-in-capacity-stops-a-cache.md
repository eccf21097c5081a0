# A short dip in capacity stopped a cache for good

**Found** by a model that tested 0.5.0's devices. Another file took the room on a device's tmpfs for under a second, and one set came meanwhile. No set succeeded afterwards, and `health` was clean.
Another model found that workers never heard of a new capacity of a device on which their agent rested.

**Cause.** A worker learned the capacity from its own looks and from its agent, which looks every 4 s and tells only of what it sees change. If only the worker saw the dip, nobody told it of the end. The keeper took the figure as a limit, and so never claimed or looked again. A resting agent did not look at all.

**Fix.** While a worker's figure differs from its agent's, it looks again every 250 ms. Once they agree, the agent tells of any change. A resting agent reads the capacity with each beat.
Having the keeper ask every device at each tick was rejected: it would open links to all 64, and leave `Worker.pool_blocks` wrong for other programs.

**Cost.** A few small loads after each change of capacity.

**Tests.** `tests/device/test_moving_capacity.py`, and `RestingAgent.PassesOnANewCapacity`.
