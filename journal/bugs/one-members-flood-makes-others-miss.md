# One member's flood of asks made others miss

- **Found by** a model that tested 0.5.0. During a flood, a third host hit 1 of 165 gets, and the keeper grew to 1.2 GiB.
- **Cause.** All members shared three queues: a box's 4,096 places, the keeper's unsent answers, which had no limit, and the 8 MiB that its answers may take on a device.
- **Fix.** A box has those places for each sender. The keeper keeps each member's asks apart, and has at most 64 answers to one on their way. Answers to a host that has little waiting may go past the 8 MiB.
- **Measured** on real processes, on three busy cores, with a flood of 4 s: 7 of 150 gets hit before, and 152 of 152 after. The keeper's peak fell from 1,144 to 27 MiB.
- **A trap.** Answers that wait for a silent device would use up those 64 for seconds. So one counts for 20 ms at most.
- **Cost.** The keeper copies each ask once. A host's letters may take 16 MiB of a device's memory.
- **Tests.** `Letters.OneMembersFloodOfAsksLeavesRoomForAnothers`, the test after it, and `AskQueues.AFloodWaitsBehindItsOwnAnswersAndTakesBoundedMemory`.
