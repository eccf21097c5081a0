# A limit evicted for sets that never happened

**Found** by a model as a reviewer and as testers. A refused set of 60 MiB cost another host 117 of 128 values. A paused device made a set evict far below the limit. Commands about other names cost a tenant up to 741 of its 2,000 newest values. A leaving host was counted twice, which cost 80 of 120.

**Cause.** A stake included what its keeper wanted. A late exchange counted as a lack of room. A keeper on another version of the rules counted as absent. A leaver's last stake lay on one device.

**Fix.** A stake is what is held, and the latest on any device counts, whatever its version. A late round only delays a set. See [Keeping limits and floors across hosts](../rules-across-hosts.md).

**Test.** `test_a_set_that_cannot_fit_costs_no_other_host_a_value`, and the cache's simulation with `--tenants`.
