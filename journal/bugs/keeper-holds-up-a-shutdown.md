# A keeper held up a shutdown for a minute

- **Found by** a model that tested 0.5.1.
- **How it showed.** A machine with a device and an agent took 71 to 74 s to stop, against 7 s.
- **Cause.** The keeper that the agent had started outlived all units. The last SIGTERM found it with no device, for which it waited.
- **Fix.** [The unit that leaves](../leaving-at-shutdown.md) ends it.
- **Test.** `test_a_machine_with_a_whole_pool_on_huge_pages_reboots_promptly`.
