# An exception from the `evict` of `claim_async` aborted the process

**Found by** a model that followed the other models' leads.

**How it showed.** The worker did not yet know that the pool was full, so `evict` first ran on the library's thread. Its exception ended the process, and so did the library's own for a claim of another worker.

**Cause.** That use of `evict` is a callback, and had no handler.

**Fix.** The call ends as `Unavailable`, with the exception's text. A `Result` cannot carry the exception itself. It costs nothing.

**Test.** `Library.AnExceptionFromEvictInACallbackEndsOnlyItsCall`.
