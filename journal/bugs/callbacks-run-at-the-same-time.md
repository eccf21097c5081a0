# Two callbacks of one worker ran at the same time

**Found by** a model that tested the clients.

**How it showed.** While the library's thread ran one callback, another thread's blocking call ran the next. That call also overran its timeout by the callback's length.

**Cause.** Whichever thread turned the loop ran what was due, and nothing marked that callbacks were running.

**Fix.** One thread at a time is the runner, also after `close`. While there is a background thread, blocking calls leave callbacks to it.

**Cost.** A slow callback now delays all the others, as the manual always said. A callback that a blocking call used to run in passing now costs a wake-up.

**Tests.** `Library.CallbacksRunOneAtATime` and `Library.ABlockingCallLeavesCallbacksToTheLibrarysThread`.
