# Waiting in a device's line

**Problem.** A client took every quiet link for dead, and dialled again. If the device was only slow, that [made it slower](a-starved-device.md#what-is-left-giving-up-adds-work), and [healthy hosts were fenced](bugs/mass-start-fences-healthy-hosts.md).
But a host survives a cut of nearly 3 s only because it dials every 0.2 s.

| Option | Verdict |
|---|---|
| Double the patience at every timeout | Tried for 0.5.0. It shortens the cut that a host survives |
| Double it only if the peer's kernel has acknowledged everything | Chosen. A dial that is lost in a cut costs the device nothing, and one that waits in line gains nothing from a repeat |
| Never give up such a link | Not built. A proxy acknowledges bytes that it then loses, and so does a machine just before it dies |
| Keep the first dial of every channel, and race later ones against it | Not built. Two handshakes of one exclusive channel look like a cloned worker, so the race would have to end before the proof |
| Let a repeated attach count as a beat | Not built. It needs a new feature of devices, and fills the log |
| Attach over a link that names the incarnation to come | Chosen. A device judges the tenancy at each request, so 0.5.0's takes it too |

An agent has two links that can beat, so it does both: one keeps its place for 30 s, and the other dials beside it, every 0.2 s for 3 s and then every second. While the first carries the beats, the second waits its turn.

On the simulated clock, with 25 new connections a second:

| | Longest silence | Dials until it settles |
|---|---|---|
| 64 agents start | 0.2 s | 881 |
| 20 start, and later restart | 1.8 s | 292 |
| 20 start, and later lose every link | 0.8 s | 230 |

A longer line can still outlast the silence timeout. A manager's fence dials anew, goes through the same line, and waits no longer than an agent, so it cannot overtake. That is why fences do not use a standing link.
