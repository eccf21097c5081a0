# A signal handler that closes a cache while another opens hangs

- **Found by** a model that tested the cache's fixes.
- **How it showed.** SIGTERM came during an open, with the keeper paused for 0.6 s. The handler's `close()` never returned. `ce9eb04` does not hang.
- **Cause.** `HostAccess::greet` holds `greeting_` while it runs Python's handlers, and `leave()` locks it again.
- **Fix.** Open, and not tried: it was found too late to test a fix. Let `leave()` hand the change to a greeting that is under way.
- **Cost.** None yet.
- **Test.** `test_a_signal_handler_can_close_a_cache_while_another_opens`, which is expected to fail.
