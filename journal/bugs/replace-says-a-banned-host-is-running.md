# `host replace` said that a banned host was running

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** The new machine could not attach.
- **Cause.** The command never looked at the ban.
- **Fix.** It says that the ban stands, and how to lift it. It does not lift it unasked.
- **Cost.** None.
- **Test.** `tests/commands/test_membership_checks.py`, `test_replacing_a_banned_host_says_that_the_ban_stands`.
