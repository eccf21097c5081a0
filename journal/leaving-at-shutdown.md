# Leaving as a machine stops

**The problem.** A reboot kept a host's shared values only if an operator drained it first, with the managers' key, and gave it its quota back afterwards. On a machine with a device, a keeper that the agent had started
also held the shutdown up for a minute, waiting for that device in order to leave its values to a next keeper that would never come.

## Telling the keeper

| Option | Verdict |
|---|---|
| A signal | The next keeper would not know, and would take values again |
| A drain in the policy | It needs the managers' key, and a step after the reboot |
| **A file beside the agent's socket** | Chosen. Whoever may use the cache may make it, it outlasts a keeper, and a reboot removes it |

## Telling a shutdown from a restart

| Option | Verdict |
|---|---|
| `ExecStop` in the keeper's unit | A keeper that the agent has started has no unit |
| `ExecStop` in both units | A keeper that cannot finish would be waited for twice |
| A unit that `shutdown.target` starts | systemd stops units before it starts any that are ordered with them |
| A unit of its own that always leaves as it stops | `systemctl restart 'tenure-*'` would cost every private value |
| **The same, if systemd says that the machine is stopping** | Chosen. The agent's unit wants it, so nobody has to enable it |

D-Bus may have stopped by then, so root asks, and drops its rights before it runs the command.
`--then-stop` removes the keeper's socket at the deadline, upon which a keeper ends with no hand-over. Letting every keeper give up once its agent is gone would also have ended the wait,
but would lose the values where an agent and a device are merely restarted together.

`tests/release/test_units.py` tries all this under a real systemd.
