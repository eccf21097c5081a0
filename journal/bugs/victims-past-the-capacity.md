# Victims past the capacity were reckoned as room

- **Found by** a test of [the capacity](../capacity.md), before its release.
- **How it showed.** After a budget was halved, 72 claims with `evict` were refused, each after seven victims and with hundreds left. A claim larger than any device's capacity took a cache from 2,048 blocks to 91.
- **Cause.** The device refused to renew such a victim, and that counted as one of the six lost races. The reckoning took all that a worker held for possible room.
- **Fix.** Such a victim is freed at once, and a round that freed one is no lost race. A device's possible room is at most its capacity. The first run now has no refusal, and the second evicts nothing.
- **Cost.** One claim may end all that its worker holds past the capacity.
- **Tests.** `test_a_claim_evicts_on_through_victims_past_the_capacity` and the next.
