# Cancelling a thread hung its worker

**Found by** a model that followed the other models' leads.

**How it showed.** After `pthread_cancel` of a thread that waited in `accept`, no other thread's call ever ended.

**Cause.** The thread was unwound out of `epoll_wait` while it turned the shared loop, which stayed marked as taken.

**Fix.** Every way into the engine holds cancellation off. Acting on it every 100 ms, as on `interrupted`, was the other way. But every call would then read the clock and wake up, and destructors and the C API cannot be unwound.

**Cost.** A cancelled thread first finishes its call, so a long `accept` needs `interrupted` or `close` to end it. Each call but a take and a drop changes the thread's state twice.

**Test.** `Library.AThreadThatIsCancelledFinishesEachCallFirst`.
