# An exception from `interrupted` let the library write to freed memory

**Found by** a model that reviewed the worker and the library.

**How it showed.** The exception ended a blocking `read`. The transfer went on, filled the buffer after the call had ended, and answered a call that had been freed.

**Cause.** A call was cancelled only if `interrupted` returned true. `close` never asked it at all, so Ctrl-C did not end that.

**Fix.** Every blocking call, `connect` and `close` wait in `Engine::perform`, which reports true and an exception alike. A call is then cut short in one place, and the exception is passed on afterwards. A claim that was
granted meanwhile is dropped, and an offer is put back. A destructor's close does not ask, since it could not throw.

**Cost.** An interrupted `close` leaves the rest of its blocks to the agent, as one that times out does.

**Tests.** `tests/library/endings_test.cc` tries a timeout, an interrupt, an exception, a close and a cancelled thread against each kind of call.
