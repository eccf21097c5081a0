# A cache's batch that was unwound wrote to its caller's memory afterwards

- **Found by** a model that tested the clients.
- **How it showed.** In C++, `pthread_cancel`, or an `interrupted` that threw something other than a `std::exception`, ended `get_many` with loads under way. 1 MiB of the buffers changed after the call. A `std::exception` was swallowed.
- **Cause.** The batch's wait was a cancellation point, and it caught only `std::exception`. An unwound set also left the earlier value in place.
- **Fix.** Every call of a `Cache` holds cancellation off. What a callback throws counts as an interrupt, and is thrown again once the call has ended as usual.
- **Cost.** Two changes of the thread's cancel state in each call.
- **Test.** `tests/library/cache_test.cc`.
