# Sets failed after the drain of a cache at its quota

- **Found by** a model that tested the fixes to quotas.
- **How it showed.** After a drain of the device that had all of the cache, every set failed for 0.7 s. So it did in 0.3.0.
- **Cause.** A worker that is refused all the time asks for the quota's parts only every 0.8 s, and does not wait for them, since it has victims to go on with. The keeper had just given up all of its blocks, and still counted as such a worker.
- **Fix.** A small claim waits for the parts too if its worker has shrunk by a sixteenth of the quota since it last waited.
- **Cost.** That claim takes a manager's round, where it was refused at once.
- **Test.** `test_a_cache_at_its_quota_goes_on_storing_while_its_devices_are_drained_in_turn` in `tests/cache/test_cache_keeps_values.py`.
