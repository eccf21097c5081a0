# A forked child freed a link's queue twice

`LoansTest.AChildThatIsForkedInMidTransferMayDestroyTheLink` failed once in CI under AddressSanitizer. Three loops of it each showed a double free within 200 runs.

**Cause.** A child that destroyed a link left the link's thread alone, but destroyed the conversation that this thread works on. If the fork came after the thread had freed a queue's node and before it had moved the queue's front, the child freed the node again.

**Fix.** The thread's object shares the conversation, so what the child leaves of the one it leaves of the other. `AForkedChildFreesNothingThatALinksThreadWorksOn` failed every time before.

Users could not meet it, since a child leaves a worker's engine, a cache's access to its host and Python's `Fabric` alone as a whole.
