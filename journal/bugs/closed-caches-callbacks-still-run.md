# A destroyed cache's callbacks were still called

- **Found by** a model that tested the clients.
- **How it showed.** A C++ program that had unloaded its first model crashed at the next slow call of its second.
- **Cause.** What a process's caches share kept a copy of the first one's `warn` and `interrupted`.
- **Fix.** A call asks its own cache's `interrupted`, and the background thread asks none. Each open cache gets each warning, and destroying one waits for that.
- **Cost.** A program that gave these only to its first cache must give them to each.
- **Test.** `cache_test`, `WithoutKeeper.EachOpenCacheIsWarnedAndNoClosedOne` and the next.
