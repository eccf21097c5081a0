# Drains took delays for a lack of room

- **Found by** a model that tested 0.5.0.
- **How it showed.** With every manager away for 6 s, a cache under a quota lost 208 of 1,200 values in a device's drain. By reading, so did 30 s of `busy`, a paused keeper, or a silent drained device; and 30 unreadable batches cost a host its heir.
- **Cause.** The clocks that end in eviction ran for any failure, and by the wall.
- **Fix.** They run only for refusals that a manager cannot cure, or for another device's silence, and not through the keeper's own pauses. A host passes over the values that are out of reach, not the heir. A drain beside a device that stays busy now does not end.
- **Test.** `test_absent_managers_cost_a_drain_under_a_quota_no_value` and `Will.PassesOverValuesThatStayOutOfReach`. The busy device and the paused keeper were not reproduced.
