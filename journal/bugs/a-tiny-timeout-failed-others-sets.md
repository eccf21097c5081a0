# One user's tiny timeout made other users' sets fail

- **Found by** a model that read the keeper.
- **How it showed.** With a round trip of 10 ms, beside a process with a timeout of 15 ms, 6 of 12 sets with the default timeout failed. With no added delay and a timeout of 1 ms, the 12 took 2.9 s instead of 0.3 s.
- **Cause.** A claim lasted half the asking user's timeout. After one times out, the keeper makes none for anybody until its next tick, when the hasty user could come first again.
- **Fix.** A claim gets at least 0.5 s, as under the default timeout.
- **Cost.** When no device answers, the first set with a short timeout fails after all of it instead of half. A tester found more: the keeper serves nobody during a claim. So when one device of a full cache falls silent, sets with a timeout of 0.1 s fail for 0.6 to 0.8 s, against 0.12 s in 0.5.0. That was left, since shorter claims for such users were the bug itself.
- **A second way,** found by a model that tested the fix. A user with a timeout of 0.1 s had the keeper close a device's blocks during a stall of 0.4 s. A patient user's claim was then granted before the probe's answer had been read, and was given back, so its set failed: 8 of 8. A set that gets no room now waits while a device is closed that has been silent for less than that set's own patience. Opening and closing the blocks for each request would rebuild the order of eviction each time.
- **Within one process,** a set that timed out on the keeper, or was interrupted, failed the other caches' sets until the keeper had answered a hello: 1 set of 12. The process now remembers the longest wait that was in vain. Only a call whose timeout is no longer fails at once. Any other says hello itself, [as after a restart](first-sets-failed-after-a-keepers-restart.md). So a paused keeper costs one wait for each longer timeout.
- **Tests.** `test_a_tiny_timeout_cuts_no_claim_short`, `test_a_device_that_is_too_slow_for_one_user_still_takes_a_patient_ones_set` and `test_a_set_that_times_out_fails_none_with_a_longer_timeout`.

## A get missed its own thread's set

- **Found by** a model that tested the fix with eight threads, in 10 of 644 restarts of the keeper. The value hit 50 ms later.
- **Cause.** Each set now dials during an outage. One thread's dial failed, another greeted the next keeper and stored, and only then the first marked the keeper as dead, which hides the index.
- **Fix.** A failed dial says nothing of a keeper to which the process still has a link.
- **Test.** `test_a_failed_dial_hides_no_value_of_a_keeper_that_the_process_has_greeted`.
