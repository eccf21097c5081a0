# Chance failures of the shared cache's tests

The tests that are new since 0.5.1 were read, and run on crowded cores while their threads were held up for up to 0.5 s.

| Test | Cause | Fix | Seen |
|---|---|---|---|
| `values_that_are_being_moved_stay_deleted…[True]` | It allows a slow keeper to pay with whole blocks, but demanded that a value which was read 0.3 s earlier is there to delete. In CI that was the first of the batch that was read, so its block was the coldest. This is inferred: the keeper's log was gone | It touches the key first, and the delete must agree | In CI |
| `an_old_clear_makes_no_request_cost_hot_values` | It demanded that moving values takes under 0.2 s, also under a sanitizer | It allows the losses that the keeper logs as late | 1 run of 12 |
| `values_that_are_read_as_they_move…` | The same, and [a fault of the product](slow-readers-cost-hot-values-too-soon.md) | The same. A value that missed must be gone | 3 runs of 60 |
| `a_set_that_can_never_fit…` | [A fault of the product](a-hopeless-set-under-a-quota-cost-a-block.md) | Mended | 1 run of 12 |
| `the_keepers_log_says_once…` | It read the log at once, which another thread writes | It stops the keeper first | Read |

Reading for the first one found [a delete's wrong answer](a-delete-called-a-moving-value-absent.md).

**Left.** Under TSan `values_that_are_being_moved…[True]` takes 35 to 45 s on two cores, and may wait for 120 s. With five runs on those cores it timed out in 3 runs of 5, while its keeper was still giving back blocks steadily.
