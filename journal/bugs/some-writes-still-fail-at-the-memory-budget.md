# Some writes still fail at the memory budget

**Found by** the models that fixed and tested [evicting for memory](only-shares-made-room-in-memory.md). Version 0.3.0 failed far more writes in each case. Each failure is reported to the writer.

| Case | How it shows | Cause | Test, expected to fail |
|---|---|---|---|
| Two hosts at one budget | About one write in 5,000 fails | Nothing reserves memory, so the other can be quicker | `test_takes_of_two_hosts_go_on_storing_on_two_devices`, with no failure allowed. It often passes |
| Values of varying size | About one in 100 | A claim does not say how much will be written | `test_values_that_vary_in_size_are_all_stored` |
| Three devices, one with no memory, and a quota whose other parts are used | At an insert every 2 ms or less, every write fails and nothing is evicted: for 3 to 5 s, or with no manager for the whole run | Not traced. A guess: the dropped claim counts as a victim, and so pays for the next on the same device | `test_a_quota_keeps_no_quick_cache_on_one_of_three_devices` |

The first two need a claim that reserves memory, which is a new feature. No fix was tried for the third.

**Closed since,** by [the capacity](../capacity.md). A granted block has its memory, so nothing evicts for memory any more, and the expected failures went with that code. Under `overcommit`, writes fail at the budget, as documented.
