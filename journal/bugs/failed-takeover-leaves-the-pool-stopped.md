# A takeover that failed left the pool stopped

- **Found by** a model that read the code of the commands.
- **How it showed.** Daemons were serving with no `up`. A new `up` stopped them, found that one could not start, and stopped the rest again. No claim was lost, but none could be used.
- **Cause.** Only the keys can be checked beforehand, and every failure ended all daemons.
- **Fix.** After such a failure the devices and agents that have started stay. The managers stop, since they would fence a host whose agent is missing.
- **Cost.** Those daemons run until the next `up` or `down`. If a device cannot start, no agent does, so no new worker can join.
- **Test.** `test_workers_are_served_after_a_takeover_that_fails`, in `tests/commands/test_up_endings.py`.
