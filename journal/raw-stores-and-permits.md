# Raw stores, and the permits of dropped claims

Two wrong answers had one root: a take and a drop tell the device nothing, so for a while it judges by a word that no claim stands behind.
A raw store [showed in a later take](bugs/take-reads-an-earlier-raw-store.md), and a dropped claim's permit [worked in a sibling](bugs/permit-outlives-its-dropped-claim.md).

## Raw stores

| Option | Outcome |
|---|---|
| A take tells the device | That is the round trip which a reserve exists to save |
| The host's workers share a map of the blocks in no claim | Built for 0.4.0. Of 1,596 takes, 191 were still not blank |
| **A raw store reaches only its own worker's claims** | Chosen. The one party that knows whether a block is claimed is then the one that stores |

The library sends each raw store with the words of the claims that hold its blocks. If a block has none, one piece goes with a word that no block can have, so the device still rejects and logs it.
A worker builds its map from blocks to claims at its first raw store, so one that makes none pays a branch for each claim. The device rejects a store with no word unless that slot holds the block.

This breaks stores to a sibling by address, so Python and C gained permits. Such a store took two round trips, and one by permit takes one.

## Dropped permits

| Option | Outcome |
|---|---|
| A drop waits for its release | It runs in destructors and during outages, and is the quickest way to release |
| The release leaves sooner | The sibling has its own connection, and can overtake it |
| A mapped `memfd` from the agent | Built for 0.4.0. It was lost in the agent's restart, and its 512 MiB of address space kept some programs from connecting |
| A mapped file in the run folder | Touching a hole kills a worker whose tmpfs is full |
| **That file, with `pread` and `pwrite`** | Chosen |

The drop of a claim that has issued a permit writes each block's word there. An access by permit reads its block's place first, and if it finds its own word, goes to the device to be rejected and logged.
Other claims pay one byte's test in a drop and two byte stores in a take. An access by permit pays a system call for each block.

| Median in C++, three alternate runs on a very busy machine | Library of 0.4.0 | Now |
|---|---|---|
| Take | 50, 60, 50 ns | 50, 60, 51 ns |
| Drop | 40 ns | 40 ns |
| Drop of a claim that issued a permit | 40 ns | 1.2 µs |
| Release | 28.1, 28.2, 3.4 µs | 27.9, 3.7, 3.5 µs |
| Load of one byte by permit | 17.0, 2.8, 2.7 µs | 9.9, 29.0, 3.1 µs |

The last two rows are mostly noise. Their best runs put the system call at about 0.4 µs, which the cache's gets and sets pay too.

**Wrong at first.** The drop also marked blocks that the claim had released earlier, which wiped out the mark of a later claim and so revived its permit. A joined claim marked nothing if its parts issued their permits after the join.
A write past `RLIMIT_FSIZE` would have raised SIGXFSZ.

Where the file cannot be written, or the agent or either worker is of 0.4.0, the device alone judges, as before.
