# Commands exited with 0 without their output

- **Found by** a model that followed the other models' leads.
- **How it showed.** `status`, `health`, `check`, `audit`, `who` and `extent list` did so on a full disk.
- **Cause.** Nothing looked at the result of `fflush`.
- **Fix.** `main` flushes and checks once, for every command.
- **Cost.** None.
- **Test.** `tests/commands/test_partial_answers.py`, `test_output_that_cannot_be_written_is_a_failure`.
