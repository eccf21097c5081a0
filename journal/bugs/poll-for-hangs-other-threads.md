# One `poll_for` hung every other thread

**Found by** a model that tested the clients.

**How it showed.** In a worker with no thread of its own, a `poll_for` reached its `until` with its call unfinished. Every other thread's calls then hung past their timeouts.

**Cause.** `poll_for` left it to `dispatch` to give up the loop, and `dispatch` does nothing if there is no background thread. The loop stayed marked as being turned by a thread that had left.

**Fix.** `poll_for` always steps aside. It costs nothing.

**Test.** `Library.APollForThatGivesUpLeavesTheLoopToOtherThreads`.
