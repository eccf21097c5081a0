# Values in an heir's hand are lost if it restarts, or is drained too

- **Open.** Found by a model that tested the fix of [a full pool's drain](full-pool-drain-loses-hot-values.md). Before that fix such a drain always lost them.
- **How it shows.** 32 of 4,000 values were gone. After a restart the drain exited with 0, and no count had them.
- **Cause.** `Heir::run` ends without storing what it has in hand, and a drained heir may store nothing. `host drain` ends once the blocks are free, though the cache still reports that it is leaving.
- **Fixes to try.** Store them before the keeper stops. Let a drained heir offer them on. Have the command wait for the cache's last report.
- **Test.** `test_an_heirs_restart_costs_a_full_pools_drain_nothing` is expected to fail.
