# A host's drain does not say that its shared values were lost

- **Open.**
- **How it shows.** No other member listens or has room. The keeper drops the values, and `tenure host drain` ends as if they had been passed on.
- **Cause.** The command sees only the devices' counts of blocks. The keeper's log, and its agent's count of evictions for `asked_back`, are all that tell.
- **Why it is not mended.** If the keeper held on, the last member could never be drained, for values that can be computed again. The exit code is promised to say whether the host holds anything. So the command should print the count, and a keeper has no way yet to get one to an operator's machine.
- **Test.** `tests/cache/test_open_sharing.py`.
