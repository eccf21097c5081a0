# `device undrain` beside `device remove` lost claims

- **Found by** a model that tested the operator's commands.
- **How it showed.** Both exited with 0, and claims that were granted between them were fenced. `tenure quota` beside `host remove` could do the same.
- **Cause.** A removal drains, looks and then removes, and nothing kept the drain in force meanwhile.
- **Fix.** The removal's drain has an author of its own, and any other command that would change that setting refuses. It checks after every reading of the devices, not only the first:
  a change that was chosen from an older reading can have the higher counter, but each write is a CAS on what was last read. Managers of 0.3.0 pass the author on.
- **Attempts.** A lock on `root.key` ordered only the commands of one folder, and is gone. Looking again after the removal comes too late, since a removal is final. A condition on the drain does not hold across
  devices, which take the removal one by one. A new value in place of the author would have read as a huge quota to 0.3.0. Letting the admin folder end such a drain unasked would fail with two copies of that folder.
- **Cost.** A removal of what already drains makes one more change of policy. To call off an interrupted removal takes `--force`, since nothing tells it from a paused one. Commands of 0.3.0 do not check.
- **Tests.** `Removal.*` in `settling_test.cc`; in `tests/commands/test_membership_checks.py`, `test_a_removal_spares_a_claim_that_another_folders_command_would_let_in` and `test_the_drain_of_a_removal_ends_only_by_force_or_by_that_removal`. They replace the test of the lock.
