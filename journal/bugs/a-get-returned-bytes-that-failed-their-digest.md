# A get returned bytes that had failed their digest

**Found** by a model that tested 0.6.0. A proxy flipped one bit of a reply on an unencrypted link, and the get returned the damaged value as a hit.

**Cause.** After a mismatch a get loads the value again into a buffer of its own, since the caller's parts may overlap. If that matched, it reported a hit, and left the first load's bytes with the caller.

**Fix.** It copies the bytes that have passed to the caller. Gets from other hosts already missed.

**Test.** `test_a_get_returns_no_bytes_that_failed_their_digest`, in `tests/cache/test_shared_cache_progress.py`.
