# A reserve never had its quota's parts moved

- **Found by** a model that tested the recorded histories.
- **How it showed.** With three of four devices full, a cache of takes stayed at a quarter of its quota, and evicted at every insert.
- **Cause.** Only a caller's claim asked for a move.
- **Fix.** A refill that is refused for a part asks too, without waiting. [Moving a quota](../moving-a-quota.md) has the design.
- **Cost.** One load from each device every 0.8 s, while refills are refused for the quota.
- **Test.** `tests/room/test_quota_moves.py`, `test_a_reserve_has_its_hosts_quota_moved`.
