# A child that a signal handler forked went on with its parent's call

- **Found by** a model that tested the clients.
- **How it showed.** A Python handler forked while the main thread waited in a call. The host was then fenced as `copied`, or the parent read other bytes. A child that only exited could hang, or make the parent's cached value vanish.
- **Cause.** A call looked for a fork only as it began, but handlers run inside it. So the child turned the loop on the parent's connections, and ended the parent's reads and writes in the cache's shared index.
- **Fix.** Each wait looks again after it has run the program's code. In a child the call ends at once, with what the handler raised or with `Unavailable`, and undoes nothing. A cache's call leaves by an exception that none of its handlers catch.
- **Cost.** Two `getpid` calls for each 100 ms that a cache's call waits.
- **Tests.** `signal_handler_forks` in `test_binding.py` and `test_cache.py`.
