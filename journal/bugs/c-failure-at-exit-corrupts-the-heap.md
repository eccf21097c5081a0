# A C call that failed during exit wrote into freed memory

**Found by** a model that tested the clients.

**How it showed.** A thread had one failed call. Another failed later, in an `atexit` handler or a thread key's destructor, and its message appeared in a buffer that the program had just got from `malloc`.

**Cause.** The text for `tenure_last_error` was a `thread_local std::string`, which glibc destroys before it runs those.

**Fix.** It is an array, which has no destructor. The library's other thread-local values have none either, but for the recycler's, which already allows for later calls.

**Cost.** A message is cut at 1,023 bytes.

**Test.** `test_a_c_programs_exit_handler_may_open_an_encrypted_link_and_fail_a_call`.
