# After a keeper's restart, another process briefly misses a confirmed set

- **Found by** a model that tested the cache's fixes.
- **How it shows.** The next keeper serves, and one process's set returns `True`. A process that only reads misses that key for 2 to 51 ms, in 10 of 32 restarts. By the code it may last 250 ms. Nothing is lost.
- **Cause.** `HostAccess::view` gives no index until the process's own thread has greeted the next keeper. A set greets it itself, and a get does not.
- **Fix.** A call that has no index dials the keeper, and maps the index if one listens. It waits for no answer. Only a process that has greeted some keeper does so.
- **That was incomplete.** It missed once more, after restart 73. The call cleared the process's flag for a dead keeper, let go of the lock, and read the flag again. Meanwhile the watch thread, or any call that had failed, could set it for the keeper that had just died.
- **Second fix.** The call uses the index that its own dial has found, and does not touch the flag. The flag only spares a dial now, so no order of threads can make a call miss.
- **Cost.** While there is no keeper, each miss has a dial that fails at once. Each call dials until the watch thread has met the next keeper, for 250 ms at most.
- **Test.** `test_another_process_hits_the_first_set_after_a_keepers_restart`. In its second case the caller runs only while the watch thread does not, and the first fix failed that in one run of three.
