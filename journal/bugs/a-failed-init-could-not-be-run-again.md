# An `init` or first `up` that failed half-way could not be run again

- **Found by** a model, with a test that fails each of a command's writes in turn.
- **How it showed.** The second run said that the folder held the keys of an earlier cluster.
- **Cause.** The root key is written first, and `cluster.toml` last.
- **Fix.** A failure removes the root key that it has just made. After a kill the message still stands, since that folder looks like one that has lost its `cluster.toml`.
- **Cost.** None.
- **Tests.** `tests/commands/test_failed_writes.py`. The other commands that write files passed it. `EachStep.*` cuts each change of policy after each of its round trips, and found nothing.
