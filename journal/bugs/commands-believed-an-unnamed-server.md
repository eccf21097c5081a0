# Commands answered from a server that the pool does not use

- **Found by.** A model, testing 0.5.0.
- **How it showed.** Between two steps of a move, `who` called a held block free, and `check` and `audit` passed.
- **Cause.** Each took a server that answers for the pool's. By reading, so did `log`, `events`, `extent list`, `held_by`, `host drain` and `host remove`.
- **Fix.** `src/control/pool/witness.h` decides it for all of them. A server that has not caught up is doubted too, since it may turn out to be unnamed.
- **Cost.** `who`, `check` and readers of a served log wait up to 5 s for each device that has yet to catch up. A log on the same machine is not doubted, since an old server's log must stay open to an audit.
- **Test.** `tests/commands/test_doubtful_servers.py`.

**`status` still exited with 0 when it had left out every device,** and began with "0 B in 0 blocks", as a model found. A script that read `free` took that for a full pool. It now prints the states without that line, and exits with 1, as it does when no device answers.
A script that waits for a device to answer by that exit code now also waits for the managers. Tests that did so look for the output instead.
