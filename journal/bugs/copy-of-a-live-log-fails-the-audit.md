# A slow copy of a live log failed the audit

- **Found by** a model that tested the operator's commands during the fixes.
- **How it showed.** The copy showed damage that the log never had.
- **Cause.** Its tip was copied first, and promised pages that had been reused by the time they were copied.
- **Fix.** In a log with no writer, a page that is sound for the ring's next lap counts as trimmed.
- **Cost.** None.
- **Test.** `tests/commands/test_partial_answers.py`, `test_a_slow_copy_of_a_live_log_is_trimmed_and_not_damaged`.
