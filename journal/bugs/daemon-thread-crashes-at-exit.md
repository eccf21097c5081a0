# Python crashed at exit if a daemon thread was inside a call

**Found by** a model that tested the clients, and by one that reviewed the binding.

**How it showed.** The main thread returned while a daemon thread passed tensors or a generator to a call, or got errors from it. Up to all exits were SIGSEGV or SIGABRT.

**Cause.** Python ends such a thread with `pthread_exit` when it next asks for the GIL. That unwinds the binding's frames, whose destructors drop references with no GIL. Only two calls into
Python caught that unwinding. But nearly any may run Python code: an iterator, `__index__`, an exception's `__init__`, a destructor, or the garbage collector.

**Fix.** Each way into the binding holds an `ExitGuard`, a clean-up handler of the thread that sleeps for good. The module puts one in front of pybind11's dispatcher, so no function has to remember it.

The handler must not be on the stack. glibc runs such a handler only when unwinding reaches its frame, by which time the frames inside it are gone. It takes one that is elsewhere for the innermost.
Catching the unwinding around each call into Python was the other way, but pybind11 makes many of those calls itself, and destructors cannot pass the unwinding on.

**Cost.** Two calls into libc for each call, and for each return of the GIL.

**Test.** `test_python_exits_cleanly_while_a_daemon_thread_runs_its_code_inside_a_call`.
