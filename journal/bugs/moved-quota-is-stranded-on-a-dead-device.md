# A quota that had been moved was stranded on a dead device

- **Found by** a model that tested evicting, quotas and refusals.
- **How it showed.** After one claim of 400 under a quota of 512, that device died, and the host could not claim one block on the other.
- **Cause.** A move took all that was left of the quota.
- **Fix.** It takes what the claim needs. [Moving a quota](../moving-a-quota.md) has the design. A claim for the whole quota still leaves the others nothing for 5 s, and no part can grow while a device is away, since the host may hold blocks there.
- **Cost.** A [series of large claims](large-claims-keep-waiting-for-their-quota.md) would need a move for each, so for that the whole quota still moves.
- **Test.** `tests/room/test_quota_moves.py`, `test_a_move_leaves_the_other_devices_what_the_claim_does_not_need`.
