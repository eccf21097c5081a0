# Hosts were fenced after a hung device was restarted

Found by a model that tested the real programs. It came with [waiting in line](../waiting-in-line.md), and was never released.

**How it showed.** A device hangs for 14 to 22 s while agents restart, or while workers stand in for them. It is then restarted, and its resets are lost. Up to six of six hosts are fenced for silence.

**Cause.** A link whose bytes were acknowledged kept its place for up to 8 s, and sent nothing that would draw another reset. A manager whose own wait ended sooner counted 3 s, and fenced.

**Fix.** While any channel waits in line, its kernel sends a keepalive every second. A machine that has lost the connection resets it. Capping the wait of the four kinds of link that beat was suggested, but their dials would feed an overload again.

**Cost.** One branch for each reply.

**Test.** `PlaceInLine.IsGivenUpIfTheDeviceHasLostItThoughItsResetIsLostToo`.
