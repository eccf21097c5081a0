# An `evict` that switched greenlets crashed the process

- **Found by** a model that tested the clients.
- **How it showed.** Under gevent, two claims whose `evict` waited for a lock ended the process with SIGSEGV.
- **Cause.** Three lists took a thread's calls to end in the reverse order of their starts: the binding's record of who gave up the GIL, its guards against the interpreter's exit, and pybind11's own. Greenlets share a thread and its stack's addresses.
- **Fix.** The first is emptied while the program's code runs, and a thread's guards share one handler. With only those two mended, pybind11 aborted. So `claim` and `claim_many` bypass its dispatcher, as `take` does.
- **Cost.** None.
- **Test.** `another_greenlet` in `test_evict.py`.
