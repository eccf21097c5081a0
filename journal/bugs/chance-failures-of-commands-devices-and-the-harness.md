# Chance failures of commands, devices, the monitor and the harness

Found by a model that read those tests, and ran them while their threads were held up at random for up to a second.
Running 197 of them with commands that started a second late found nothing.

## In the product

| Test | Cause | Fix | |
|---|---|---|---|
| `workers_are_served_after_a_takeover_that_fails` | `up` stopped the managers before they had confirmed the restarted devices, which then served nobody | It waits up to 3 s for that | Read, then forced |
| `commands_succeed_over_a_distant_link` | Once a change was past its timeout, one slow sync ended it | None. `5783bfa7` gave that hindrance the timeout too, and was taken back: in seed 14198 a ban that ran 5 s past its timeout then banned again over a later unban | Read, then forced |

## In the tests

| Test | Cause | Fix | |
|---|---|---|---|
| Any | A pool counted as started before its agents knew it, while one device awaited the managers, or, in a rack, before all devices answered | The harness waits | Read |
| Any with several devices | A worker joins soon after its first device answers | The harness waits for the rest | Read |
| Any that awaits a process's end | A zombie's other threads still held its locks | It counts as running | Read |
| Any that changes the policy | Several syncs in turn, within 5 s | 60 s, if it must succeed | Read |
| Caches at capacity, on several devices | A call ends at most four victims on a late device, and 4 ms make one late | They pass over such victims | Seen |
| `a_device_leaves_a_neighbour_the_memory` | Probably that its bound lay within the band in which a capacity stands still | A lower bound | Seen |
| `a_slow_cache_that_comes_late` | Probably the same as the next. It takes 8 s, and took over 40 s once | 180 s, and that fix | Seen |
| `a_pool_at_its_budget` | [A cache that paused in debt was never asked again](cache-that-paused-in-debt-was-never-asked-again.md) | In the manager | Seen |
| Three of the monitor that count rejections | A stalled device answers each agent's old beat with `replaced`, so there were three and not one | [That is no rejection any more](a-stall-raised-the-alert-for-rejections.md) | Seen |
| `bans_and_claims_outlive_an_upgrade` | `status` succeeds when one of two devices answers | It waits for both | Seen |
| `evictions_are_counted_by_namespace` | Probably that the keeper reported evictions before the user had named its namespace | It waits for the name | Seen |
| Four of the log, and two of upgrades | They compared times from two commands, and a step of the wall clock moves all times | They measure whether there was one | Two seen |
| `a_path_that_loses_large_packets` | Its proxy delivered requests that came after a lost one | The link stays stuck | Read |
| `a_pool_outgrows_the_previous_release` | A dead worker's slots close on each device apart | It waits for all | Read |
| `up_leaves_alone_another_cluster` | Its own `status` made `up` restart the device that it then inspected | It reads the list of processes | Read |
| `the_page_shows_an_outage` | The manager's polls had not yet seen the claim that was lost | It waits for a later event | Read |
| Two that list rejections | An agent's beat may be `replaced` after a stall | They leave those out | Read |
| Some that read a daemon's output | Another thread writes it | They wait | Read |

The earlier `tenure quota --timeout 2s` did not hang. The test repeated it for 120 s, and each try was incomplete. Why is not known.

## Left

- `tenure status` gives up on a device that is silent for 1 s, though it would wait 5 s for a slow one.
- A change over a distant link fails if it is hindered once it is past its timeout.
- A claim is refused if the only device with room is silent for 500 ms. Many tests of two devices make such a claim once.
- The manual's examples of the cache have its default timeout of 1 s.
