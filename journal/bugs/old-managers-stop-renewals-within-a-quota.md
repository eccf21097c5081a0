# Under managers of 0.3.0, a host within its quota renewed nothing

- **Found by** a model that tested mixed releases.
- **How it showed.** A cache fills its quota, all on one of three devices of 0.4.0. While only managers of 0.3.0 ran, each of its inserts waited 0.1 s for a part to be moved, and a small one could be refused.
- **Cause.** A device of 0.4.0 renewed nothing for a head that is above its share. The old managers leave the share at the usual part, however much the host rightly holds there.
- **Fix.** Managers of both releases close every share of a head that is above its quota, unless one device has all its blocks. So the device refuses a renewal only if the share is 0, or its own count is above the whole quota.
- **Cost.** The device reads the quota and its default, which were the managers' business alone. A host whose quota is lowered while a device is away goes on renewing until that returns, unless it holds more than the quota on the device that it asks. Its total does not grow.
- **Tests.** `AboveItsShareAHeadRenewsWhileItsQuotaMayCoverWhatItHolds` in `src/device/memory/renewal_test.cc`, and `test_under_managers_of_the_previous_release_a_cache_within_its_quota_renews` in `tests/room/test_quota_moves.py`.
