# `down` could free the memory under an `up` that had just begun

- **Found by** a model that read the code of the commands.
- **How it showed.** In the code: `down` looked for daemons once, and then kept removing the runtime folder until it stayed away.
- **Cause.** Nothing kept an `up` from starting in between.
- **Fix.** `down` holds the lock of `up` while it frees. Until it has that, it goes on stopping whatever starts.
- **Cost.** An `up` during a `down` is refused.
- **Test.** `test_down_frees_nothing_under_an_up_that_is_starting`, in `tests/commands/test_up_endings.py`.
