# Checks that are weaker than they were

Found by the models that tested the fixes, each of which also read the changes to checks. None is put back yet.

| Check | What it lets through | What to put back |
|---|---|---|
| `tests/sim/witness.cc`, `continues_an_offer` | An add's words after its first are not weighed against the quota, and no offer's later words against bans and revoked keys | Count an add whole at its first word, and skip only the quota |
| `tests/sim/user_claims.cc`, `insert` | Refusals in an insert's inner rounds are not judged. Any step that does not end it counts as pressure, even a wait | Have the insert report its inner refusals |
| `tests/placement/play.cc` | The same refusals are not counted, and a wait marks the pool as contested | The same |
| `test_an_added_device_gives_a_host_at_its_quota_no_more` | The parts may take 30 s to return, where the manual says about one | A bound of a few seconds |
| `check_brim.py` | [A count 100 ms old, or 0.78% free, on a slow link](full-on-an-old-count.md) | 5 ms and 0.3%, once the product keeps them |
