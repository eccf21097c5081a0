# A device that could not make rings looked healthy

- **Found by.** A model, testing 0.5.0.
- **How it showed.** With `memfd_create` refused, workers timed out and `health` was clean.
- **Cause.** Only workers use rings.
- **Fix.** A device that offers rings makes one at its start, and exits with the cause if it cannot. A refusal that begins later still shows only in its output.
- **Test.** `tests/commands/test_own_side_failures.py`.
