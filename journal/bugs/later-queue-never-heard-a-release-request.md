# A later queue never heard a release request, and a close ended no wait for one

- **Found by** a model, as a tester of 0.6.0.
- **How it showed.** A Python program dropped its `release_requests()` queue, as a cancelled `async for` does. A request that came before its next queue was never heard. And after `close()`, a `get` or an `async for` went on waiting.
- **Cause.** The binding's listener stayed after the last queue had gone, so the library took the request for heard. Nothing told the queues of a close.
- **Fix.** The last queue to go removes the listener. A close posts a mark to every queue, which keeps its descriptor readable and makes `get` `Unavailable`.
- **Cost.** A worker with no queue no longer counts as one that listens.
- **Tests.** `test_a_later_queue_hears_a_request_that_came_while_there_was_none`, and the one after it.
