# A paused device hid a holder's values on the other devices

**Found** by a model that tested 0.6.0. For a second after a device was paused, about 200 gets of values on healthy devices missed.

**Cause.** An answer goes through the device that has the value. The asker had no request open at that one, so it took it for prompt, and shunned the holder.

**Fix.** Before it blames a holder, an asker probes every device. That adds a round trip to a miss beside a paused keeper, and a second wait to the first miss beside a paused device.

**Test.** `test_a_paused_device_hides_none_of_a_holders_values_on_another`, in `tests/cache/test_shared_cache_progress.py`.
