# A take can read an earlier raw store

**Found by** a model that tested how room is made. It is mended: [a raw store reaches only its own worker's claims](../raw-stores-and-permits.md). What follows is why 0.4.0 left it open.

**How it shows.** A claim is released, and a reserve gets its block. A raw store by any worker of the host to that address is then acknowledged, and a later take reads those bytes in place of zeros.

**Cause.** A block is blanked when the reserve gets it. The device allows a raw store to any block that the host holds, and a take tells the device nothing.

**Why the device cannot mend it.** A sibling's raw store just before a take must be rejected or wiped, and one just after it must stay, since a host may reach its own claims by address. The device sees the same requests in both cases. So one of two
things has to go: a take that needs no request, which is all that a reserve is for, or raw access to a taken claim until its holder has used it. Both break programs that follow the manual, to protect one that stores to an address
which none of its claims has.

**The attempt.** That holds while a host's workers share only their devices and their agent's socket, so a fix by shared memory was built and run. The agent passed each worker one `memfd`, with 8 bytes for each block of the pool.
A worker wrote a block's word there when it sent a claim or a renewal, put the block in its reserve, or dropped it, and cleared it when a claim or a take got the block. An access by address or permit that met its word there
went to the device with a free word, to be rejected and logged. This test and [the dropped permit's](permit-outlives-its-dropped-claim.md) then passed. It was left out for what else it showed:

| Trial | Without | With |
|---|---|---|
| Four workers open reserves while a sibling stores to every block: takes that are not blank | 1,264 of 1,600 | 191 of 1,596 |
| A sibling that joins after the agent has restarted | Its store shows | The same, since it gets another file |
| A program with 400 MiB of address space | Claims | Cannot connect, since the file maps 512 MiB |
| Shared memory of a host that has claimed 5 TiB | None | 20 MiB |

The first row has two likely causes, which were not told apart. A refill is a claim for a moment before it reaches the reserve, and a worker that loses a race for a block overwrites the winner's word. A file for each worker would mend the second,
but every worker must then get 31 others, again after each restart of the agent, and before their owners first claim. A file in the run folder outlasts the agent, but touching its holes kills a worker whose tmpfs is full.
The cost to a take was lost in the noise of a busy machine. No form of it protects against workers of 0.3.0, or against the same stray store a moment after the take, since the host is the boundary of trust.

A store that was made while its block was still in a claim [cannot do this](late-raw-store-overwrites-the-next-claim.md), however late it arrives. Nor can any store by permit.

**Tests.** `RawStores.*` and `test_raw_stores.py`.
