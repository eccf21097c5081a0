# `audit` and `events` read another log than the one meant

- **Found by** a model that tested the operator's commands.
- **How it showed.** Asked about a saved log, the audit read the running device's. In a backup of the folder, `events` read the stale copy when the device refused its key.
- **Cause.** `find_log` preferred the served log, fell back to the local one on any error, and never said which it had.
- **Fix.** A refusal is an error. A fallback is named on stderr. If a log in an unusual place and a running device could both be meant, the command refuses. Comparing the files' salts, as was suggested, cannot tell them apart: a copy has the same.
- **Cost.** A saved log is read from a folder with no keys.
- **Test.** `tests/commands/test_partial_answers.py`, `test_a_saved_log_is_not_passed_over_for_the_running_devices` and the next.
