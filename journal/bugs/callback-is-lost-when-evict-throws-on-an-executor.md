# A claim's callback never ran if `evict` threw on its executor

- **Found by** a model that compared the clients' documents with each other.
- **How it showed.** Every callback is promised to run exactly once, but the header made an exception of this one, so whoever waited for it hung.
- **Cause.** The exception left the executor's function, and nothing ended the call.
- **Fix.** It still does, and the callback then runs with `Unavailable`, as it does with no executor. asyncio counts the call as under way until then.
- **Cost.** A program that ended such a call in its own `catch` must leave that to the callback.
- **Test.** `tests/library/eviction_test.cc`, `ACallWhoseEvictThrowsOnItsExecutorStillRunsItsCallback`.
