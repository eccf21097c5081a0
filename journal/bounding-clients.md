# Bounding what a client can take, and reaching it by name

## Memory

**Problem.** A connection that stopped short in an 8 MiB frame, or never read an 8 MiB reply, pinned that much, and a host could open any
number. Under a 2 GiB cap the 237th aborted the device. A paused worker does the first by accident.

| Option | Why it was or was not chosen |
|---|---|
| Smaller frames | Released libraries send 8 MiB raw stores, and a store must land whole or not at all. |
| Run a store as its bytes arrive | The device would hold a block while it waits on a socket, so a paused host could block its own fence. |
| Close whoever is over a limit | Sixty-four healthy hosts that each make one large raw store are over any sensible limit, and a raw store is not sent again. |
| Make whoever is over a limit wait | Stuck connections would keep the memory until TCP gave up on them, which it never does for a peer that is only paused. |
| **Wait, and close a borrower that is stuck while another waits** | Healthy transfers take turns, and a paused worker loses its connection only if somebody needs the memory. |

Three rules keep the waiting safe. Requests of up to 100 KiB never borrow, which covers every beat, fence and batch of CASes. A connection
gives back its loan before it asks for a larger one, so none holds memory while it waits. And a host's agent has an account apart from its
workers, because it needs large loads to sweep exactly when those workers are stuck.

The first design granted loans in the order asked. Nine hosts with 256 stuck connections each would then have stood ahead of a healthy one for
over a minute, so the account that holds least goes first. The kernel's own buffers were another 4 MiB for each peer that did not read, which
`TCP_NOTSENT_LOWAT` cuts to 512 KiB.

## Connections

Refusing a new connection at the limit is the usual way, and it is wrong here. A host that loses power leaves its connections looking alive for a
minute, so one that reboots often would lock itself out. The device admits the new one and closes an old one. Taking simply the oldest would close
a quiet healthy worker's, so it takes one from the slot and purpose that has the most, beginning with the oldest incarnation and epoch.

## Names

**Problem.** A channel gives up on a dial after 200 ms to 3 s without progress, and the next dial began from nothing. So a look-up of 1.3 s, or a
silent first address, was never got past. A named device also listened on IPv4 only.

More patience would have slowed the detection of a dead device for everyone. Now a look-up outlives the dial that began it, its answer is kept,
and the wait for it is not held against the device. Connecting to all addresses at once would need no timer, but a device with two addresses would
then count a failed handshake for every dial. Only connections race, never handshakes, because a worker's second handshake replaces its first.
