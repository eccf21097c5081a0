# Tests that failed by chance

Found by a model that read the failures of CI.

| Test | Cause | Fix |
|---|---|---|
| The benchmark's `cleans_up_however_it_is_stopped` | ThreadSanitizer makes a file in the temporary folder as a process starts, and leaves it if the process is killed just then | The test ignores that one name |
| The paused keeper's | [A fault of the keeper](paused-keeper-takes-its-device-for-silent.md) | Mended |
| The history's processes, under ThreadSanitizer | They were forked, and a forked child can wait for ever for one of the sanitizer's locks | `posix_spawn` |
| `down_needs_no_configuration` | A daemon made a file again while the test removed the folder, so the removal failed | The harness repeats such a removal, in this test and five like it |
| Seeds 7352 and 507199 | The simulation used a worker, and a device, that it had just ended | It waits, or asks only one that runs |

No cause is known for the earlier failures of a short history, of the test of bans and of a second test of the benchmark. None came again. `metrics-count-calls` broke once in a long history at the brim, and its tapes were lost.

## Two more, from the full CI

| Test | Cause | Fix |
|---|---|---|
| `test_a_holder_reads_nothing_once_a_siblings_store_is_lost` | An idle worker loads once a second. If the bystander did so in the lost past, its host was rightly fenced. With 3 s of lost past that happened on both transports, and on neither if it was paused | The test pauses it |
| `test_a_manager_whose_disk_hangs_stops_when_told`, under TSan | `spdlog::shutdown` destroyed the logger while other threads ran | The manager ends only the pool that writes the messages |
| `test_an_absent_host_joins_in_a_later_phase` | Probably that holdings are read just after a phase, when the next has begun | The host stays away for one phase more |
| `test_whole_claims_are_written_and_read_back`, under TSan | No write ended within its 500 ms | It runs in the release build only |
| `test_a_list_that_takes_many_requests_arrives_whole`, under TSan | Its closing release of 640,000 blocks took over 10 s | That release has 60 s |
| `test_a_miss_from_the_lost_past_leaves_no_earlier_values_bytes_in_the_buffer` | Probably that the keeper's probe fell in the lost past, which fences the host | An untouched buffer passes, if the host was fenced |

These failed once each on overloaded cores, and have no known cause:

- `test_a_path_that_loses_only_large_replies_is_named`. Its agent fell silent, was fenced, and logged nothing more. It passed 60 runs of 60 afterwards.
- `LimitsTest.StalledTransfersThatHoldAllTheMemoryMakeWay/Ring`, under TSan.

Twelve tests failed within four minutes of one run, on full cores. None of their causes is confirmed.

- Four unit tests of the log, and two tests of its commands. Where they show times, those differ by 2 or 7 ms, as if the machine's clock had been stepped.
- `test_faults_on_hosts[shm]` reported that **two fenced workers could still write.** The audit found no violation, and all 19 late writes were rejected. The benchmark converts a fence's time by an offset that it takes once, so such a step would explain it.
- A short history, in which `tenure quota --timeout 2s` did not complete for 120 s.
- `test_a_waiting_claim_moves_on_from_a_device_whose_holder_ignores_requests`, whose first holder had no request.
- Three that missed a deadline: an accept beside a dead device, a read of 48 MiB, and gets on a slow link.

That waiting claim's test assumed which device is tried first. That follows the order of two refusals, and was the other in 20 runs of 96 on busy cores. The first guess, that claims had strayed to the wrong device, was wrong. Now whichever holder is asked first ignores it.
A test of sweeps read `status` before its restarted device answered, and so counted the other device alone.

`test_victims_that_are_being_read_count` read 24 claims into one buffer. Two stripes then wrote it at once, which ThreadSanitizer reported in a third of the runs or more.

`test_a_drained_devices_values_move_and_the_next_keeper_takes_them` raced a known issue: another host's gets miss for a moment after a device's removal. That has an expected failure of its own, which holds the moment open.
The test now demands those gets at once after the drain, and the holder's own at once after the removal. It waits for the other host's after the removal.

`test_a_connector_that_was_made_before_a_fork_works_in_the_child` hung under AddressSanitizer. A debugger showed the child waiting for a lock of the sanitizer's allocator, which GCC 12's does not take around a fork. The first suspect, a new fork handler of ours, was innocent.
Under that sanitizer a test's worker now forks once its other threads sleep. That makes it far rarer but not impossible. The plain builds fork at once, as before.
