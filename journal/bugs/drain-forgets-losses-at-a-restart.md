# A device's drain forgot its losses when a keeper restarted

- **Found by** a model that tested 0.5.1.
- **How it showed.** 72 of 200 values were dropped, and the drain reported 0.
- **Cause.** A keeper with nothing left to move zeroed its count as it stopped, while the command still waited for another worker.
- **Fix.** [One rising count for each head](../only-shares-evict.md), on the devices.
- **Test.** `test_the_count_outlasts_a_restart_of_the_keeper`.
