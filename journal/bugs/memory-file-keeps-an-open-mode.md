# A memory file made by `touch` stayed readable to all

- **Found by** a model that tested the guards.
- **How it showed.** Another account read a host's data from the file.
- **Cause.** The device opened the file with `O_CREAT`, and looked at neither mode nor owner.
- **Fix.** Once it knows that the file is empty or a device's, it sets mode 0600. It refuses an empty file of another user than itself or root, and one that it cannot close to others. Someone who opened the file before that keeps the descriptor: a mounted file cannot be replaced by a new one.
- **Cost.** Such files need a `chown`.
- **Test.** `tests/commands/test_up_endings.py`, `test_a_memory_file_that_was_open_to_all_is_closed` and the next.
