# A granted block could not be written

- **How it showed.** Under a small budget, 96 of 128 granted blocks failed their write. A cache that claimed 40 pages before writing them never evicted enough. One beside a device with no memory left stayed tiny.
- **Cause.** Claims counted addresses, and only a failed store showed that memory was short.
- **Fix.** A device grants only its [capacity](../capacity.md).
- **Cost.** Programs that write little of each block keep fewer, unless the pool is overcommitted.
- **Tests.** `tests/device/test_memory_budget.py`, and `test_a_cache_grows_on_the_device_that_has_memory_left`.
- **A premise that is gone.** A plain claim beside an idle cache that has all the memory was granted, and then failed its writes until the cache yielded. It is now refused, as in any full pool, and one with `wait` is granted: see `test_an_idle_cache_that_has_all_the_memory_yields_to_another_host`.
