# The audit of an old server failed after a move

- **Found by.** A model, testing 0.5.0.
- **How it showed.** It reported blocks that were not swept within 10 s.
- **Cause.** The move fences every host there, and nobody sweeps. The audit took the managers' reads of that server for sweepers at work.
- **Fix.** Only a move makes a manager fence for `device-lost`, so that fence ends the debts. An agent's fence of that cause does not.
- **Test.** `Rules.NoSweepIsOwedOnAServerThatThePoolHasLeft`.
