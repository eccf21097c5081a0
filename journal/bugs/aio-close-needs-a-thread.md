# An asyncio close released nothing when no thread could be started

- **Found by** a model that tested the clients, as a lead. The model that mended the cache confirmed it.
- **How it showed.** `close`, and the end of `async with`, raised `RuntimeError`, and the worker kept its blocks.
- **Cause.** The blocking close runs on a thread of its own.
- **Fix.** With no thread to be had, it runs on the loop's.
- **Cost.** In that case the loop waits for the close.
- **Test.** `tests/python/test_aio_endings.py`, `test_a_close_releases_the_blocks_when_no_thread_can_be_started`.
