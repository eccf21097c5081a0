# Callbacks of two workers that closed each other hung

**Found by** a model that followed the other models' leads.

**How it showed.** Neither `close(1s)` ever returned.

**Cause.** `close` joined the worker's thread unless it was that thread, so each waited for the other.

**Fix.** From inside any callback, `close` detaches the thread, which keeps the engine alive until it ends.

**Cost.** Such a `close` may return while a callback of the closed worker still runs.

**Test.** `Library.CallbacksOfTwoWorkersMayCloseEachOther`.
