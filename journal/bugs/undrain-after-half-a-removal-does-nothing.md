# `device undrain` did nothing after half a removal

- **Found by** a model that tested the operator's commands.
- **How it showed.** It said that the device grants claims again, but no host used it.
- **Cause.** Agents leave a removed device for good, and `drain` and `undrain` overwrote the removal.
- **Fix.** Both refuse a removed device, and they and `health` say to finish the removal.
- **Cost.** None.
- **Test.** `tests/commands/test_membership_checks.py`, `test_half_a_removal_can_only_be_finished`.
