# A larger refusal hid a claim from its quota

- **Found by** a model that tested evicting, quotas and refusals.
- **How it showed.** Under a quota of 512 in an empty pool, `claim(400)` was refused straight after `claim(800)`.
- **Cause.** A worker's record holds one claim, and the largest stood for a second, so the managers never heard of the smaller.
- **Fix.** A want for the quota is kept apart, and goes first in the record for 250 ms.
- **Cost.** A larger waiting claim is hidden for that long.
- **Test.** `tests/room/test_quota_moves.py`, `test_a_larger_claim_that_is_refused_hides_no_smaller_one`.
