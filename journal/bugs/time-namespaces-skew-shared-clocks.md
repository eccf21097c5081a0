# A cache's user with another monotonic clock loses its values

- **Found by** a model that listed what Tenure assumes of outside things.
- **How it showed.** A user whose clock was 60 s behind evicted only its own values. A device that restarted with a later clock ended a suspension of 10 minutes at once.
- **Cause.** `CLOCK_MONOTONIC` is per time namespace. Three readings pass between processes: a value's time of use, a writer's sign of life, and the origin of a device's clock.
- **Fix.** Each process subtracts its offset, from `/proc/self/timens_offsets`. The wall clock steps, and beside it or a counter, every value of a user of 0.4.0 would look oldest or newest. A clock that the keeper publishes is only as exact as its period, and the order of a prompt's pages needs microseconds.
- **Cost.** One small read for each mapping of the index. A container that has a time namespace and no `/proc` is not helped.
- **Test.** `tests/cache/test_cache_clocks.py`, and `test_a_devices_clock_carries_on_in_a_container_with_another_monotonic_clock` in `tests/device/test_drift.py`.
