# A drain counted deleted values as dropped, and missed displaced ones

- **Who.** Found by a model that tested 0.6.0. A test showed the second once heirs copied at their capacities.
- **How it showed.** 300 values that were deleted between two keepers counted as out of reach. Values that another host displaced in a drain's last 200 ms counted as passed on.
- **Cause.** A new keeper took any shortfall for a loss. A giver ended on its heirs' last bids, however old.
- **Fix.** The keeper discounts the entries that users have erased. A giver that has waited asks its heirs once more before it ends.
- **Tests.** `test_values_that_are_deleted_between_two_keepers_do_not_count_as_dropped` and `test_a_drain_counts_its_values_that_another_leaving_host_displaces`.
- **Cost.** Up to 200 ms, in a drain that drops values.
