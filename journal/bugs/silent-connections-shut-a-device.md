# Silent connections shut a device

- **Found by** a model that tested the guards.
- **How it showed.** Connections that sent nothing used up a low limit on open files, and nobody else could connect.
- **Cause.** Up to 4,096 handshakes could wait, whatever that limit was.
- **Fix.** They get an eighth of it, and the oldest makes way.
- **Cost.** None.
- **Test.** `tests/agent/test_agent_restarts.py`: `silent_connections_do_not_shut_a_device`.
