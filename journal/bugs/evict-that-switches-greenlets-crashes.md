# Code that switched greenlets inside a call crashed or hung the process

- **Found by** a model that tested the clients.
- **How it showed.** Under gevent, two claims whose `evict` waited for a lock ended the process with SIGSEGV. Two calls of `write_many` whose generators waited aborted it.
  A call never ended if a signal's handler waited inside it.
- **Cause.** Greenlets share a thread and its stack's addresses. Three lists took a thread's calls to end in the reverse order of their starts: the binding's record of who gave up the GIL, its guards against the interpreter's exit, and pybind11's own.
  And the library's thread marked a call as done on the caller's stack, which by then was another greenlet's.
- **Fix.** The first list is emptied while the program's code runs, and pybind11's while any function's body does. A thread's guards share one handler. What the library's thread writes for a blocked call or for a cache's batch is on the heap.
- **Tried first.** Having `claim` and `claim_many` bypass pybind11's dispatcher. The program's code also runs as a generator, a handler, an `__index__` or a logger, and so in nearly every call.
- **Cost.** An allocation for each blocking call, and two for a cache's get. Each Python call that pybind11 dispatches has one more lookup. The binding uses a detail of pybind11 2.10.
- **Tests.** `test_greenlets.py`.
