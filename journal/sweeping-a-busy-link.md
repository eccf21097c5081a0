# Sweeping over a busy link

## The problem

A fenced host's blocks must be free within 10 s. In 0.4.0 a sweep moved 40 bytes for each block, on connections that got no more of the device's link than one writer's did.
[A trial](sweeping-a-busy-link/trial.md) on shaped links broke the promise in two ways:

- **Behind writers.** Of 64 hosts that hold 90% of 8 TiB, 20 lose power, and the rest stream writes over 1 Gbit/s.
- **In a storm.** A fifth of 256 hosts reboot, while inserts fill three quarters of each device's 120 Mbit/s.

## The options

These are the trial's figures. The patches in [the folder](sweeping-a-busy-link) apply to `c1818ccc`.

| Design | Fence to free, behind writers | In the storm | The storm's healthy take p99, worst second |
|---|---|---|---|
| 0.4.0 | 13.9 s | 11.2 s | 906 to 1,812 ms |
| `sweep-at-device`: a small request stands for a step's load and CASes | 0.17 s | 1.2 s | 2,751 ms |
| That and `calm-reserves`: no growing, and no refills elsewhere | | 0.48 s | 180 ms |
| `packed-frames`: runs of CASes and sparse replies travel packed | 0.9 s | 0.1 s | 8 to 11 ms |
| The same, on a link slowed until it was as full again | | 0.78 s | 15 ms |
| Packing, the request, and lateness judged against other devices | | 0.02 s | 7 ms |

## The choice

Packing and the request ship together. Packing mends the tail, but leaves the sweep's time dependent on bandwidth. The request ends that, but alone it sends every worker searching at once over a full link.
`calm-reserves` lost: its tail was twenty times that of packing, and it assumes two reserves a host.

A device still never sweeps unasked. The guard judges and logs each word of a step as the sender's own CAS, and leases are waited out. A step, like a packed request, takes the turn of the plain request that it stands for.
Each packed frame stands alone, so a connection keeps no state for it. Replies with blocks' data are not packed, since a length would tell of the contents. [The format](../docs/formats/wire.md#packed-frames) has the rest.

## As built

One run of each of the trial's scripts, on eight cores that other work shared. The storm's clocks ran four times slower. Both audits passed.

| | Fence to free, against a target of 2 s | Also |
|---|---|---|
| Behind writers | 0.28 s | 1,179,560 blocks |
| The storm | 0.03 s | From the crash on, the worst second's healthy p99 was 7.9 ms. Before the crash it was 33 ms |

What packing costs on a free link is not recorded. `free_link.py` with `choose-the-offer.patch`, which is for the code as built, would time it.

## Wrong guesses

- That the managers' polls and the handshakes filled the link. Under load, CASes and searches do.
- That a quicker sweep would mend the tail. Alone, it made it worse.
