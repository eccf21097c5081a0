# `tenure.aio.Cache` died, hung and held buffers where the plain cache did not

- **Found by** three models, as testers of 0.6.0.

| How it showed | Cause | Fix |
|---|---|---|
| Once the main thread had returned, calls raised `RuntimeError`. So did LMCache's connector | `ThreadPoolExecutor` stops then | `Threads` has its own queue and daemon threads |
| A child that was forked during the first call hung | It inherited the lock for opening, held | The child makes a new one |
| A child with an ancestor's process id hung | Pools were kept by that id | A handler drops the pool at the fork |
| After 4 to 12% of awaits, resizing the buffer raised `BufferError` | The thread still had the arguments as it woke the loop | It drops them first, and so does the coroutine of a call that raised or was cancelled |
| Behind 32 sets that waited for a paused keeper, a get waited too | One pool served both | Changes have a pool of their own |

- **Cost.** Up to 16 more threads. A program's exit no longer waits for batches that it submitted to a plug-in and did not wait for.
- **Tests.** `test_an_await_lets_go_of_its_buffer` and the three after it.
