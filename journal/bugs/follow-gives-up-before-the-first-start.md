# `audit --follow` gave up on a device that had yet to start

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** Started together with the cluster, it exited with 1.
- **Cause.** Its patience began only with the first answer.
- **Fix.** It looks for the log for 60 s.
- **Cost.** A follower takes 60 s to fail for a wrong key.
- **Test.** `tests/commands/test_partial_answers.py`, `test_a_follower_waits_for_a_devices_first_start`.
