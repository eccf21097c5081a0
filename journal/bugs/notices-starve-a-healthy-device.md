# A notice of a few bytes borrowed 16.5 MiB

Found by a model that tested the device.

**How it showed.** Two of three devices swapped addresses, so 64 agents sent notices to every device. The healthy one then had all
512 MiB of its buffers lent with no transfer under way. A write of 32 MiB timed out, and a dead host's blocks were free 11.5 to 13.6 s after its fence.

**Cause.** A service request has the op of a load. The server sized its loan by reading the payload as ranges, so eight letters of a notice became a length.

**Fix.** A service request is sized by its frame. A daemon's request of up to 260 KiB needs no loan at all, which covers every service call, a poll
of 1,024 heads and a step of a sweep. Exempting the watch lane instead was rejected: a worker may open such connections, and could then hold any amount of memory.

**Cost.** A daemon's connection may keep about 1 MiB outside the budget, where it was about 0.5 MiB.

**Test.** `LimitsTest.PollsSweepsAndServiceCallsNeedNoLoan`, which serves them from a budget of nothing.
