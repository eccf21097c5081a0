# `health` missed a path that lost only large replies

- **Found by** a model that followed the other models' leads.
- **How it showed.** Every read of 16 KiB timed out, and nothing was named.
- **Cause.** The probe was large, and its reply was small.
- **Fix.** The device refuses a probe at the length that it came with.
- **Cost.** 16 KiB more for each probe.
- **Test.** `tests/commands/test_partial_answers.py`, `test_a_path_that_loses_only_large_replies_is_named`.
