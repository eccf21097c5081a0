# `asyncio.run` waited out the timeout of a cancelled call

**Found by** a model that tested the clients.

**How it showed.** The device was paused. A cancelled claim or release ended at once, but `asyncio.run` returned only at its timeout, and Ctrl-C did not help.

**Cause.** The loop owned the queue that the calls' callbacks post to, and so had to wait for all of them.

**Fix.** The callbacks share the queue, and drop their outcomes once the loop has gone. The loop waits only for calls that use the program's buffers.

**Cost.** The `bytes` of a cancelled `read` is kept until some later loop closes with calls under way.

**Test.** `test_a_loop_does_not_wait_for_a_cancelled_call`.
