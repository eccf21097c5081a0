# Nothing delays a beat

**Problem.** An agent has one loop, and two things on it took as long as a user chose. The leak check of a host with 32 million scattered blocks had it parse and print about 350 MB of JSON,
and the host was fenced. And a full pipe on its output stopped it at its next message, while a closed one killed it. Managers had the second fault too.

| Way | Verdict |
|---|---|
| Compare counts first, and send lists only if they differ | It makes the usual check cheap, but a busy or leaking host still sends lists, so it does not remove the stall. Not built |
| A thread for the beats alone | The host would look alive while its agent served nobody, and attaching, saving and granting would need locks |
| **Messages of over 32 KiB are parsed and printed on a thread of their own** | The loop moves only finished values and pieces of 256 KiB |

That host now keeps its claims. Its check still cannot finish, since a device holds 128 MiB of answers, but it says so at once. The agent's memory peaked at 1.7 GiB in that run.
Counts first would mend both for a host that is idle.

Daemons' messages go through spdlog's queue, which drops the oldest. A descriptor that does not block was rejected, since the flag is shared with whoever else writes to that pipe or terminal.
