# One user's tiny timeout made other users' sets fail

- **Found by** a model that read the keeper.
- **How it showed.** With a round trip of 10 ms, beside a process with a timeout of 15 ms, 6 of 12 sets with the default timeout failed. With no added delay and a timeout of 1 ms, the 12 took 2.9 s instead of 0.3 s.
- **Cause.** A claim lasted half the asking user's timeout. After one times out, the keeper makes none for anybody until its next tick, when the hasty user could come first again.
- **Fix.** A claim gets at least 0.5 s, as under the default timeout.
- **Cost.** When no device answers, the first set with a short timeout fails after all of it instead of half.
- **Within one process,** a set that timed out on the keeper, or was interrupted, failed the other caches' sets until the keeper had answered a hello: 1 set of 12. The process now remembers the longest wait that was in vain. Only a call whose timeout is no longer fails at once. Any other says hello itself, [as after a restart](first-sets-failed-after-a-keepers-restart.md). So a paused keeper costs one wait for each longer timeout.
- **Tests.** `test_a_tiny_timeout_cuts_no_claim_short` and `test_a_set_that_times_out_fails_none_with_a_longer_timeout`.
