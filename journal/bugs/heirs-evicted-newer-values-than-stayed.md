# Heirs evicted newer values than some that stayed

- **Who.** Known at the release, from the checks that had been loosened for it.
- **How it showed.** An heir at its capacity evicted for a whole parcel before another had its turn, and one at its quota evicted whole blocks. A giver that had been paused compared old bids with new ones. A restarted heir knew no capacity, inherited, and then evicted. An heir also counted a parcel twice against its quota for 3 s.
- **Cause.** Blocks could be given where they did not fit, bids did not age, and a new keeper bid at once.
- **Fix.** Blocks go only where they fit, and all else is copied over older values. A bid's ages grow from its arrival. A keeper promises nothing in the 2 s in which users state their capacities again. The limit on an heir's growth rises with each block that it adopts.
- **Tests.** `test_every_value_that_is_gone_after_drains_has_a_cause`, `test_a_host_that_chose_its_heir_before_another_left_chooses_again` and `test_only_what_an_heir_still_holds_counts_as_passed_on`, which are all strict again.
- **Cost.** A large host whose heirs are all at their quotas passes on only what can be copied before its deadline, the hottest first.
