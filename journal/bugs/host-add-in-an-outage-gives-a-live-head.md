# `host add` gave out a live head while no device answered

- **Found by** a model that followed the other models' leads.
- **How it showed.** From an old admin folder, during a device's restart, `host add` and `device add` gave out a head and an index that were in use.
- **Cause.** With no answer, the check found nothing wrong.
- **Fix.** On separate machines both refuse unless a device that has the policy answers, or `--force` is given.
- **Cost.** Adding to a pool that has never run needs `--force`.
- **Test.** `tests/commands/test_membership_checks.py`, `test_nothing_is_added_unforced_while_no_device_answers`.
