# Four of asyncio's calls waited behind the program's own threads

**Found by** a model that tested the clients.

**How it showed.** With the loop's default executor busy, `connect`, `reserve` and both `close`s took 3.8 s on a healthy pool, with a timeout of 0.5 s.

**Cause.** They went through `asyncio.to_thread`, and their timeouts began only once a thread was free.

**Fix.** Each has a thread of its own. So `asyncio.run` does not wait for one that was cancelled either.

**Cost.** Starting a thread, for calls that are rare.

**Test.** `test_no_call_waits_for_the_loops_executor`.
