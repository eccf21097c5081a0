# A keeper of 0.3.0 that serves between two newer ones costs the whole cache

- **Found by** a model that tested the cache's fixes.
- **How it showed.** While the service restarted, a program of 0.3.0 started a keeper of its own. The next keeper called the index damaged, and none of 1,000 values was left. The checksums brought this in.
- **Cause.** The old keeper reuses an entry and leaves its checksum standing.
- **Fix.** A flag in the header says that the serving keeper writes checksums, and users check them only then. A stopping keeper notes the sum of the entries' versions. If that has changed, another keeper reused entries, and the next writes the checksums anew. Zeroing them at a hand-over would have hidden damage between two keepers. A mark in each state would look like readers to the old keeper, which would evict everything while it waited for them.
- **Cost.** Two more passes over the entries in a restart.
- **Test.** `tests/cache/test_cache_upgrade.py`, `test_values_outlast_a_keeper_of_the_last_release_between_two_of_this`, and `Store.DamageBetweenTwoKeepersIsFound` and the one before.
- **Since then.** Keepers of 0.3.0 are refused, so the sums are deleted, and a keeper leaves the flag set. One of 0.4.0 clears it, so its successor writes the checksums anew. Only the digests show damage from during that one hand-over.
