# The pacemaker

[Nothing delays a beat](nothing-delays-a-beat.md) moved each known piece of slow work off the agent's loop. Three more were then found: rings, a parser's worst case, and a long topic.
The run folder and `cluster.toml` are read and written on that loop too. So the agent now has a thread that beats whenever the loop has not turned for 350 ms.
That thread touches no file and serves nobody, so nothing that a peer sends and no disk can delay it.

Two other designs were considered.

- **Always beat from another thread.** The beat's connection also carries rings, progress marks, grace and the news of a fence. All of that would cross threads, and the simulation,
  which has one thread for each process, would no longer run the real code.
- **Move the socket to another thread.** That leaves the disk, since the agent must save each change before it acts on it.

The pacemaker shares only a list of credentials with the loop, and has no connection while the loop turns. It costs one thread, which wakes four times a second.

An agent whose loop is stuck for good now keeps its host's claims, and cleans up no dead worker. So after 5 s the pacemaker sends a notice, and `health` names the host.
`test_agent_restarts.py` hangs a save to show both.
