# An asyncio program hung at exit when a signal's handler raised

**Found by** a model that tested the clients, and by one that reviewed the binding.

**How it showed.** Sixteen tasks wrote, and SIGTERM's handler called `sys.exit`. About one program in five never ended.

**Cause.** The binding took outcomes out of its queue as a list, and Python code then resolved their futures. An exception between the two lost the list. A cancelled write then waited for its future for ever.

**Fix.** The binding takes one outcome at a time, resolves its future and runs its task, with no Python code in between. A cancelled write asks the binding whether its call is still under way.

Resolving the future alone would not do. `set_result` wakes the task through the loop's own Python code, where an exception loses the wake-up just as well, and a task whose future is done cannot be cancelled. So the binding
takes the task's callback from the future's `_callbacks`, which asyncio does not document, and calls it.

**Cost.** None. A task goes on one turn of the loop sooner. One test cancelled a task in that turn, and now finds it done.

**Test.** `test_a_program_ends_wherever_a_signal_finds_its_loop` raises at each place in turn at which Python looks for signals.

The first form of the fix let a cancelled accept end before its outcome was drained. An offer that it had won then stayed in the queue until the loop next ran, and a blocking accept on the loop's thread timed out. An existing test showed it.
