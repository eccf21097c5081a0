# A take can read an earlier raw store

**Found by** a model that tested how room is made. **It is open.**

**How it shows.** A claim is released, and a reserve gets its block. A raw store by any worker of the host to that address is then acknowledged, and a later take reads those bytes in place of zeros.

**Cause.** A block is blanked when the reserve gets it. The device allows a raw store to any block that the host holds, and a take tells the device nothing.

**Why no fix was made.** A sibling's raw store just before a take must be rejected or wiped, and one just after it must stay, since a host may reach its own claims by address. The device sees the same requests in both cases. So one of two
things has to go: a take that needs no request, which is all that a reserve is for, or raw access to a taken claim until its holder has used it. Both break programs that follow the manual, to protect one that stores to an address
which none of its claims has.

That holds while a host's workers share only their devices and their agent's socket. With a bitmap in shared memory, which each take cleared, a sibling's library could refuse the store itself. That was not built: it needs a new format
between agent and workers, puts a contended line in every take, and does nothing for workers of 0.3.0. The same stray store, a moment later, would still overwrite the taken claim, since the host is the boundary of trust.

A store that was made while its block was still in a claim [cannot do this](late-raw-store-overwrites-the-next-claim.md), however late it arrives. Nor can any store by permit.

**Test,** expected to fail: `no_earlier_raw_store` in `test_open_library.py`.
