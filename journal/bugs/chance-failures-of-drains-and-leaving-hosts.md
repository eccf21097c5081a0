# Chance failures in the tests of drains and leaving hosts

Each was a test that raced with its own set-up. No assertion changed.

| Test | Cause | Found by | Now |
|---|---|---|---|
| `test_the_count_outlasts_a_restart_of_the_keeper` | A worker that has claimed in the last 3 s wants a block. So the moving cache's share was 15 and not 16, and it gave up a ninth block if it came down that far in time. The count was true | CI, under ASan. The managers' figures showed the share | The bystander has used up a quota |
| `test_only_what_an_heir_still_holds_counts_as_passed_on[gone]` | The heir's capacity ended with its user, a moment before its keeper was killed | Holds of 400 ms, and then a delay there | The keeper is paused first |
| `test_the_next_keeper_of_a_host_that_has_just_left_doubts_deletes` | A keeper gives its stats before it is on the roll | Reading, and then a delay of its listen | It waits for the request after the listen |
| `test_a_host_that_chose_its_heir_before_another_left_chooses_again` | The giver compared a bid from before its pause with one from after. The pause takes over 2 s, and the ages differed by 3 s | Reading, a longer pause, and a plain run under TSan | The other heir bids again before the refusal comes |
| `test_a_devices_drain_waits_for_the_room_that_a_hosts_drain_will_leave` | The heir needs every block of one device. Probably a sibling's record still counted a block on the other | Holds of 800 ms | The sibling closes first |
| `test_a_deleted_value_does_not_come_back_from_the_heir_of_a_killed_keeper` | `host drain --wait 0s` waits 10 s for the counts if the last block has gone by its first look. A trapped link is given up after 5 s | Holds of 800 ms, in most runs | The keeper is paused until the command ends |
| `test_a_full_pools_drain_keeps_its_values_on_a_device_throughout[the heir is drained]` | The next heir joined while the leaver's link was trapped. A trap of 0.9 to 1 s let the receipt pass the census just as the wait for latecomers ended | One plain run, and then traps of that length | It joins before the drain |
| `test_a_drains_request_that_an_undrain_overtakes_asks_for_nothing` | If the undrain took a second, the drain gave up on its trapped request, posted another, and ended first | Random delays of the commands, and holds of 150 ms | The drain is paused until its request has landed |

**Wrong guesses.** The ninth block looked like a miscount across the keeper's restart, but it went before the restart. The last race was first looked for with traps of 1 to 1.6 s, which all pass: after 1 s the link counts as silent, and the leaver waits.

## What they showed of the product

None of this is changed.

- **A moving cache pays a debt at once.** It believes a small share only after 2 s when it gives up blocks that wait. But blocks that it has moved count as held, and it is asked for those like any other cache, even if nobody is being refused. So each modest host that has just claimed costs it a block, and a record that is out of date can cost it what that record counts.
- **Bids do not age.** A giver that was paused can choose an heir whose oldest value is newer than another's by up to the pause.
- **A worker may be asked twice for a block that it is still reading.** The release counts as a payment at once, but the block counts as held until the access ends. A keeper's probe is such an access. That is from reading, after one run with holds of 800 ms in which a cache gave up 8 blocks and then 1.

## What still fails if a device stands still

A claim passes over a device that is silent for 250 ms, and a set whose claim times out may evict. So with holds of 400 or 800 ms, three tests in `test_device_drains.py` lost values while they filled the pool, or beside its sets.
