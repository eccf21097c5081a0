# `poll_for` stranded a call if `begin` threw

- **Found by** a model, as a tester of 0.6.0. A read with a timeout of 200 ms ended after 300 to 630 ms, when a second call in the same `begin` had thrown.
- **Cause.** Calls inside `begin` wake nobody, since their thread is about to turn the loop. The exception skipped that turn.
- **Fix.** `poll_for` hands them to the library's thread before it passes the exception on.
- **Test.** `Library.WhatAPollForBeganGoesOnIfBeginThrows`.
