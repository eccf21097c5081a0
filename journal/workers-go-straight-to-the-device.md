# Workers claim by CAS, straight to the device

**Problem.** 200,000 claims and releases a second, judged by the p99 of a claim. Something must decide who gets each block.

**Options.** The figures are from the floor measurements made before any of Tenure was written (32-vCPU EPYC guest, loopback
TCP, 64 client processes, open loop at 200,000/s, medians of three).

| Who decides | p99 | Ceiling |
|---|---|---|
| etcd, one compare-and-put a claim | 7 ms at 15,000/s | 15,000/s |
| Valkey, Lua functions, lean | 975 µs | 343,000/s pipelined |
| The host's agent relays to a bare CAS server (blocking; polling) | 786 µs; 336 µs | |
| The worker sends to the bare CAS server itself (blocking; polling) | 328 µs; 219 µs | 15 to 35 million/s |

The CAS is nothing; sockets and wake-ups are the cost. A relay adds two wake-ups and makes p99 1.5 to 2.4 times worse. A central
allocator in the device would have the same single hop, but no memory device allocates, and then the stand-in would stand for nothing.

**Chosen.** The library finds free blocks itself and claims them by CAS: one round trip. The price is that placement becomes a
distributed problem (`placement.md`), and that each worker needs a credential and a slot that can be fenced alone.

## No stock of claimed blocks

Claiming ahead and handing blocks out locally would take the round trip out of the p99 altogether. It is wrong: a host that wakes
from a pause has been fenced, and would go on acknowledging blocks that are someone else's. Acknowledging a release early has the
mirror fault. So every acknowledged claim and release is a CAS that the device ran between the call and its return. A worker reads
ahead, but only beliefs about what is free; a wrong belief costs a retry.

## No mirroring

A second copy of each word would put a second device, and an agreement between them, on every claim. Blocks hold caches that can be
recomputed, and a device's memory outlives its process, so only the loss of the machine loses anything. Each device is therefore a
safety domain of its own: holders of a lost device's blocks get `Fenced`, and nobody gets wrong bytes. This was reasoned, not measured.
