# The leak check called a stuck release a leak

- **Found by** a model that read the journal.
- **How it showed.** A worker's requests were held up for over 10 s after it dropped a claim, and `tenure check` reported the blocks as forgotten.
- **Cause.** A worker listed only the blocks of its claims and its reserve.
- **Fix.** It also lists those whose release is unanswered, or waits for an access.
- **Cost.** None.
- **Test.** `stuck_is_no_leak` in `test_check.py`.
