# Drains in an empty pool said that values had found no room

- **Found by** the cache's simulation, before either was released.
- **How it showed.** With no fault, in a pool of 512 blocks that held 3, `device drain` reported 12 values dropped for lack of room. In other seeds `host drain` reported 8 of 15, and `cache leave` 1 of 4.
- **Cause.** Two. A host that left during a device's drain dropped its private values, and those counted among its evictions for room. And an heir took any value that it had adopted, but could no longer find, for one that it had evicted, though a delete or a clear had just erased it.
- **Fix.** A leaving host's drops stay out of the devices' count. An heir counts no more values as without room than it has evicted.
- **Test.** The simulation's check `dropped`.
