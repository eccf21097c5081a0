# A host's drain confuses lost values with deleted ones in its report

Open. Only the report is wrong.

- **Found by** a model that tested faults in the middle of drains.
- **How it showed.** 40 values were deleted while the drain waited for their device, and it reported 40 as dropped. A host was fenced when 9,500 of 30,000 values had moved, and its drain reported no drop.
- **Cause.** `Will::can_be_offered` sees only that a value is gone. It counts one as lost if the last look found it unreadable, and as deleted otherwise. The command also ends once the host holds no block, which after a fence is before the keeper can report.
- **Attempts.** None was built. Asking whether the value's era has ended would race: the keeper may drop an era's values before the lender's links hear of it, and losses that are counted today would then be missed. The keeper could count what `Store::lose` takes, but would have to leave out what an heir has just copied.
- **Tests.** `test_a_value_that_is_deleted_while_its_device_is_away_does_not_count_as_dropped` and `test_a_drain_counts_the_values_that_a_fence_takes_from_it` are expected failures.
