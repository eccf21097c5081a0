# After a keeper's restart, another process briefly misses a confirmed set (open)

- **Found by** a model that tested the cache's fixes.
- **How it shows.** The next keeper serves, and one process's set returns `True`. A process that only reads misses that key for 2 to 51 ms, in 10 of 32 restarts. By the code it may last 250 ms. Nothing is lost.
- **Cause.** `HostAccess::view` gives no index until the process's own thread has greeted the next keeper. A set greets it itself, and a get does not.
- **Attempts.** None. A get could look for the keeper too, but would then need a limit, or every miss without a keeper would dial.
- **Test.** `test_another_process_hits_the_first_set_after_a_keepers_restart`, an expected failure.
