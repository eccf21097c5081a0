# A worker shows that it lives by a lock

**Problem.** A dead worker's blocks must come back within 1 s, and a living worker's never, however long it is paused. That must hold when
the worker has forked, when it is in another PID namespace, and when the agent has restarted in between.

**Options.** The table is from the system calls' documented behaviour; only the last row was built.

| Sign of life | Forked child outlives it | Other PID namespace | Agent restarts | Paused |
|---|---|---|---|---|
| Its socket is open | wrong: the child keeps it | right | wrong: all look dead | right |
| A heartbeat | right | right | right | wrong |
| Its pid and start time | right | wrong, unless the agent's namespace is an ancestor | right | right |
| A pidfd that it passes | right | right | lost, and a paused worker cannot pass another | right |
| `flock`, or an OFD lock | wrong: the child shares it | right | right | right |
| A POSIX `fcntl` lock | right | right | right | right |

POSIX locks are usually avoided because they belong to the process and not to the descriptor. Here that is the point. Their other trap,
that closing any descriptor of the file drops the lock, is why each stay in a slot has a file of its own, which the worker gets as a
descriptor and never by name. A container therefore needs only the socket. That was not enough, and workers now take
[an OFD lock that their children close](bugs/reading-its-run-folder-ends-a-worker.md).

**Order matters in the handshake.** Were the slot given before the lock is taken, an unlocked file could mean "dead" or "not yet". So the
agent hands out a file, the worker locks it and asks again, and only then gets a slot. A rejoin after the agent's restart is that same second
message, and needs no path of its own. Deaths are not saved, since a restarted agent finds them again.

**Noticing.** A lock gives no event. The agent looks when a socket closes, and every 100 ms for the worker whose child keeps the socket open.
From SIGKILL to 60,000 blocks free in a pool of 8 TiB took 21 ms in the median and 41 ms at worst, and from starting a rebooted host's agent to
its first claim 25 ms and 44 ms (`tests/speed/recovery.py`, 7 runs, on a machine with three times as many busy threads as cores).

**Two traps.**

- A forked child shares its parent's epoll set. A destructor that tidily removed the socket from it would deafen the *parent*, so in a child
  it leaves the set alone.
- The table word has no room for a slot's epoch. One pass sweeps all dead slots, and a slot that empties early could be reopened while the pass
  goes on, which would then go after the new worker's words. The guard would refuse, but loudly. Slots stay shut until the pass has ended.
