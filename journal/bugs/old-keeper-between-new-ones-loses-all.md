# A keeper of 0.3.0 that serves between two newer ones costs the whole cache

- **Found by** a model that tested the cache's fixes.
- **How it showed.** While the service restarted, a program of 0.3.0 started a keeper of its own. The next keeper called the index damaged, and none of 1,000 values was left. The checksums brought this in.
- **Cause.** The old keeper reuses an entry and leaves its checksum standing.
- **Fix.** Open, and not tried: it was found too late to test a fix. Store the entry's version with the checksum, and take another version as none. Or zero the checksums before a hand-over.
- **Cost.** None yet.
- **Test.** `test_values_outlast_a_keeper_of_the_last_release_between_two_of_this`, which is expected to fail.
