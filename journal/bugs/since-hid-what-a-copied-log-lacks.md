# `--since` hid what a copied log lacks

- **Found by.** A model, testing 0.5.0.
- **How it showed.** A fence between the copy and the move was missing, and `events --since` exited with 0.
- **Cause.** A gap before new memory was taken for time in which the device was off.
- **Fix.** If the policy shows that the device has been moved, such a gap is named, and the exit code is 1.
- **Cost.** Nothing records when the move was, so a time that spans any other loss of that device's memory gives 1 too.
- **Test.** `tests/commands/test_doubtful_servers.py`.
