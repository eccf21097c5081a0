# A full cache's sets evicted, uncounted, while a drain's new device was starting

- **Found by** a model that tested 0.5.1.
- **How it showed.** 139 values went though the new device had room for all, and the drain reported none.
- **Cause.** A cache that was being refused already skipped the check for a drain, and only the relocation's own evictions were counted.
- **Fix.** Every refusal looks for an added device, which the drain puts in the policy. [Every eviction counts](../only-shares-evict.md).
- **Test.** `test_a_full_caches_sets_evict_nothing_while_the_drains_new_device_has_yet_to_start`.
