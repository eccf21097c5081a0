# Chance failures of the cache's tests

Every test in `tests/cache` was read, and run while its threads were held up at random.

| Test | Cause | Fix | Seen |
|---|---|---|---|
| `a_drained_devices_values_move…` | [A fault of the product](empty-values-miss-while-the-keeper-catches-up.md) | Mended | In CI |
| `a_host_at_its_quota_loses_little` | A drain evicted 16 more blocks if the manager took 0.9 s to move the quota | [It waits 2 s more](../cache-drains.md). No new test: its own pause would have to last between 0.9 and 2 s | With a paused manager |
| Both tests of placement | A claim passes over a device that is 20 ms late, and that divides a prompt | One has its blocks beforehand. The other counts changes of device | 9 runs of 96 |
| Any with several devices | A keeper or user may join without the last device. Its gets then miss, and empty values depend on the other device alone | The fixtures wait for every device | Probably: one held get never began |
| Long gets from other hosts | They miss if the holder takes 2 s | They wait 20 s | Read |
| `with_little_room_elsewhere…` | The command could first count after a move, or miss its only moment to tell | The keeper is paused until it has told | Read |
| `a_keeper_does_not_take_its_own_pause…`, `sets_move_off_a_silent_device…`, `sets_evict_nothing_while…` | A timeout of 1 s left 0.2 to 1 s to spare | 5 s, or no call that needs the time | Read |
| `a_dead_device_among_two…` | Its filling could end though a set had evicted another | It ends once all are there | Read |
| `a_woken_user_cannot_touch…` | It claimed the whole pool just after a fence | The claim waits | Read |
| Two of outages of over 30 s | A new user's first join may fail | They wait for the hit | Read |
| `a_socket_at_a_path_that_was_a_link…` | The agent makes its socket again | It is paused meanwhile | Read |
| `a_user_that_greets_as_before…`, `the_log_has_the_owners_loads…` | A keeper logs asynchronously, and a device logs a late beat as `replaced` | One waits, and the other leaves those out | Read |

Other tests that demand a hit from another host still allow its keeper 2 s, and the keeper allows a device 1 s.

Two expected failures for sets that evict on a drained host were tried, and neither was sure: the keeper heard in time with its agent paused, and once in four sanitized runs with a bare quota of 0.
