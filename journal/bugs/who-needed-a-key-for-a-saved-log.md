# `who` needed a key to read a saved log

- **Found by.** A model, testing 0.5.0.
- **How it showed.** It printed only that the key was missing.
- **Cause.** Asking for the present holder threw before the log was read.
- **Fix.** Any failure there makes the holder unknown.
- **Test.** `tests/commands/test_doubtful_servers.py`.
