# After a long outage, a keeper's restart lost the values of the device that came back second

- **Found by** a model that tested the clients.
- **How it showed.** Both devices were away for 35 s after a SIGTERM, and the second came back 8 s after the first. 58 of 100 values were left.
- **Cause.** The 30 s for a device that is silent while others answer counted from the signal. The next keeper counted them from its start.
- **Fix.** Both count them from the first answer.
- **Cost.** A restart in an outage can take 90 s, so the unit waits 2 minutes for a stop.
- **Test.** `tests/cache/test_cache_keeps_values.py`, `test_after_a_long_outage_of_all_devices_a_keeper_waits_for_the_slower`.
