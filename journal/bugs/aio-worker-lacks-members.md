# `tenure.aio.Worker` lacked five members

**Found by** a model that tested the clients.

**How it showed.** The manual says that asyncio's calls are the same as the blocking ones, but `count`, `slot`, `incarnations`, `pool_blocks` and `pool_hosts` were missing.

**Cause.** Each member is wrapped by hand, and nothing compared the two lists.

**Fix.** They are added. It costs nothing.

**Test.** `test_an_awaited_worker_has_every_member_of_a_blocking_one` compares the lists, for claims and reserves too.
