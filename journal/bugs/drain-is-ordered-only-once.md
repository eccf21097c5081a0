# A drain gave up on what had failed once

- **Found by** CI, and by a model that read the commands.
- **How it showed.** If a device restarted in a drain's first 5 s, `host drain --wait 120s` exited with 1 although the host held nothing, and so did `device drain`. A holder that had no room for a request at first was never asked for its blocks.
- **Cause.** The change of policy and each request were tried once, before the wait.
- **Fix.** Both are tried again within the wait. A drain that another command has ended is not ordered again, and the order is repeated only once every device answers: a model that tested the first version saw it undo an `undrain` while it waited.
- **Cost.** `device drain` waits out `--wait` for another device that is dead, as `host drain` does. With no manager each takes 5 s longer to fail.
- **Tests.** In `tests/commands/test_membership_checks.py`, `a_device_that_was_away_when_it_began` and `asks_again_a_holder`.
