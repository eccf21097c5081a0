# Heirs evicted values that they had just inherited

- **Found by** a model that tested hosts that leave.
- **How it showed.** A host said that it had passed 128 values on, and 118 existed. Its heirs were at their quotas on three devices. When two hosts left together, as few as 18 of 128 stayed, while another heir kept older values. Capacities showed that too, on one device.
- **Causes.**
  1. A give that a device's part of the quota refused counted as a claim of the heir's host. The heir had already made that room, and the figures lag, so the managers had it give back the same blocks again, whatever their age.
  2. An heir that had refused a parcel, or was busy with another host's, rested for a round or two. The next best got the parcels meanwhile, and evicted for them even when it had only inherited values left.
  3. An heir counted only those of a host's values that the same host's parcels displaced.
- **Fix.** A cache's refused give moves the parts of the quota, and is no claim. A giver waits for the best heir that must evict, for 5 s in all. An heir counts displaced values for each host that is still leaving, and says so in every bid.
- **Not chosen.** Counting the refused give only if the whole quota lacks its room. Another host's parcel can fill that room while the refusal is still on record, and the managers know nothing of ages.
- **Cost.** Where heirs must evict and the best one keeps refusing, a departure takes up to 5 s longer.
- **Left.** A count is as of the heirs' last bids. A host that leaves later may displace values that have been passed on, like any newer set.
- **Measured.** Two hosts of 128 values, at quotas on three devices: the colder one kept 22 and 52 before, and 110 to 124 in four runs after, each as it said.
- **Tests.** `tests/cache/test_leaving_hosts.py`: `test_heirs_at_their_quotas_on_several_devices_evict_only_for_what_they_get` and `test_a_drain_counts_its_values_that_another_leaving_host_displaces`. `Bids.WaitsAWhileForTheHeirWithTheOldestValues`, `WaterLevelTest.ACachesRefusedOfferCostsItsHeirNothing`.
