# A request by size passed to the slot's next worker

- **Found by** a model that tested the core.
- **How it showed.** A worker was asked for its 8 blocks, and exited. The next one in its slot was asked for all 100 of its own.
- **Cause.** The request named a slot and no epoch.
- **Fix.** Each worker's amount has the low five bits of its epoch.
- **Cost.** None.
- **Test.** `tests/extents/test_release_requests.py`: `not_for_the_next_worker`.
