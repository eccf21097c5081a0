# A loop that was woken never slept again

- **Found by** a profile of the cache's small gets. No release had it.
- **How it showed.** The library's background thread had 39% of the process's samples, in `epoll_wait` with no timeout.
- **Cause.** A wait with no caller returned before it cleared the flag that `wake()` sets. So each such wait ended at once, until a caller's own wait cleared it.
- **Fix.** Both kinds of wait share one exit. That thread now has 2% of the samples.
- **Test.** `Loop.SleepsAgainAfterAWakeThoughNobodyWaits`.
