# A signal handler that closes a cache while another opens hangs

- **Found by** a model that tested the cache's fixes.
- **How it showed.** SIGTERM came during an open, with the keeper paused for 0.6 s. The handler's `close()` never returned. `ce9eb04` does not hang.
- **Cause.** `HostAccess::greet` holds `greeting_` while it runs Python's handlers, and `leave()` locks it again.
- **Fix.** That lock is gone. A hello is sent without waiting, and the link counts the replies that are due. An open waits for them with no lock held, and a close does not wait: it had blocked for 1 s on a paused keeper. A handler that opened a cache during the process's first open hung too, in `call_once`.
- **Cost.** One more hello for each connection to the keeper.
- **Test.** `tests/cache/test_cache_one_per_host.py`, `test_a_signal_handler_can_open_and_close_caches_while_another_opens` and the next.
