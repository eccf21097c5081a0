# A hung log used up a device's descriptors

**Found** by a model that tested 0.5.0 under stress. With 144 workers, 2,048 descriptors were gone in 15 s. An agent that restarted then could not connect, and its host was fenced.

**Cause.** A lane that waits for the log opens no mail and closes nothing, and each redial was put in its mail. Managers polled on over their old links.

**Fix.** The lanes of one purpose have at most 33 unread connections. Later callers wait in the acceptor, which has a limit of its own and drops those that hang up.
If the acceptor does run out of descriptors, or keeps an agent waiting so, the device refuses fences for silence until 3 s later.

**Cost.** A burst of dials can wait 2 ms more. A dead host keeps its blocks for as long as its device can accept nobody.

**Tests.** `ServerTest.DialsThatWereGivenUpDoNotPileUpBehindAStuckLane` and `Grace.GoesToEveryHostWhileTheServerCanLetNobodyIn`.
