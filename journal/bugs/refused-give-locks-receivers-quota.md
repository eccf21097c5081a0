# A refused hand-over locked its receiver's quota

- **Found by** a model that tested the managers and agents.
- **How it showed.** While a give that was larger than the quota was retried, every claim of the receiver was refused.
- **Cause.** Only the largest want counted, whether or not it could fit, and the whole quota went to its device.
- **Fix.** The managers keep every recent want, and serve those that fit. [Moving a quota](../moving-a-quota.md) has the design.
- **Cost.** None.
- **Test.** `tests/room/test_quota_moves.py`, `test_a_hand_over_that_could_never_fit_moves_no_quota`.
