# Four commands went by a device that did not serve

- **Found by** a model that tried the fixes of the quorum.
- **How it showed.** `device drain` called a spare empty, and `quota` counted its holdings. `host replace` in a device's restart left the host drained. A quota beside a waiting device ran a minute past its timeout.
- **Cause.** None asked whether the device had caught up. `replace` took no answer for a blank policy.
- **Fix.** Each counts such a device as unreached. A drain still takes the same server's new memory for empty. `replace` and `remove` first wait for one that serves.
- **Cost.** They revoke nothing while no device serves.
- **Tests.** `test_neither_a_drain_nor_the_list_of_quotas_takes_the_spares_word`, `test_a_replacement_that_begins_in_a_devices_restart_ends_the_drain` and `LaggingDevice.ThatWaitsIsNamedByAQuotaInTime`.
