# `status`, the metrics and extents believed a server that was unnamed or had not caught up

- **Found by** a model, from reading, after other commands had been mended one by one.
- **How it showed.** A spare's empty memory counted as free blocks, and `extent release` took it to show that the host held nothing.
- **Cause.** `Operator::status` believed every server, and each caller had to remember to doubt.
- **Fix.** It now counts such a server as unreached, with nothing of what it said. Those that start, move or remove servers call `Operator::servers`. A summary takes only the device's own line from it.
- **Cost.** A device that waits for dead managers no longer shows who holds its blocks. A command gives a server that has just started 3 s to catch up, once.
- **Guessed wrong.** `status --json` first listed such a server as `unreachable`, which broke a script that waits for devices to answer in an upgrade. It is now in `left_out` alone.
- **Left as it was.** A log on the command's own machine is read whatever its server's state, since an old server's log must stay auditable after a move.
- **Tests.** `tests/commands/test_doubtful_servers.py`.
