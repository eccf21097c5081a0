# `events --since` exited with 0 past the start of the log

- **Found by** a model that tested the operator's commands.
- **How it showed.** A device's machine was replaced without its log. The command showed neither the fence nor the loss of memory, and said nothing.
- **Cause.** Only a ring that had wrapped counted as incomplete.
- **Fix.** A lost stretch counts too, and so does a log that begins after the pool was founded. Nothing records when a device first ran, so with several devices the first 60 s are let pass.
- **Cost.** `--since` also exits with 1 if it reaches back past the addition of a device.
- **Test.** `tests/commands/test_partial_answers.py`, `test_since_fails_if_the_log_began_again_in_that_time`.
