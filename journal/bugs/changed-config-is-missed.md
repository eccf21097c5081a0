# Daemons missed a new `cluster.toml`

- **Found by** a model that read the earlier reports.
- **How it showed.** A new file that had the old one's time, or that once failed to open, was never taken up.
- **Cause.** The watch compared times, and recorded one before it had loaded the file.
- **Fix.** It compares the text, and reads it on a thread of its own, so that a slow disk delays no beat or poll.
- **Cost.** A thread in each daemon, and a read of the file twice a second.
- **Test.** `tests/agent/test_agent_restarts.py`: `has_the_old_ones_time`.
