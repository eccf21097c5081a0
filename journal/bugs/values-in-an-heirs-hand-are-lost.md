# Values in an heir's hand are lost if it restarts, or is drained too

- **Open.** Found by a model that tested the fix of [a full pool's drain](full-pool-drain-loses-hot-values.md). Before that fix such a drain always lost them.
- **How it shows.** 32 of 4,000 values were gone. After a restart the drain exited with 0, and no count had them.
- **Cause.** `Heir::run` ends without storing what it has in hand, and a drained heir may store nothing.
- **Fixes to try.** Store them before the keeper stops. Let a drained heir offer them on.
- **Test.** `test_an_heirs_restart_costs_a_full_pools_drain_nothing` is expected to fail.

Two more are open, with no test or attempt, for a drain that is called off:

- 6 of 400 values were lost. The holder seems to ignore the last receipt, and to keep values that the heir has stored. Those doubles fill the room that was freed for the values in hand.
- `host drain` exits with 0 if it is then waiting for the cache's counts. Only its first wait looks whether the host is still drained.
