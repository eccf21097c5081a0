# A device grants only what its memory backs

## The problem

In 0.4.0 a device granted all its addresses, and took memory at each store. At its budget a granted block could not be written. Workers, shares and the cache each had rules to evict after such a failure,
and [each fix](bugs/only-shares-made-room-in-memory.md) left [some writes failing](bugs/some-writes-still-fail-at-the-memory-budget.md), since two workers that see the same spare memory both take it.

## The options

Two hosts shared a budget of 1 GiB. The trials of [A](capacity/trial-backed.md) and [C](capacity/trial-capacity.md) have all the figures, and their patches for `c1818ccc` lie beside them.

| Design | Failed writes of 2 MiB, by 32 workers | An upgraded pool at its budget |
|---|---|---|
| 0.4.0: evict after a failed write | 2,657 of 28,210 | |
| A: a device's size must fit its memory | 0 of 32,317 | 96% of evicting writes failed, and every set of the cache |
| B: a cap on the count of held blocks | Not run | Gentle, but beside 5,000 unwritten blocks it emptied every cache and refused every claim |
| Plain C: grant only the first N blocks | Not run | 98% of writes failed, with no recovery in 20 s |
| C, where what is written past N comes off the free count | 0 of 64,441 | No claim was lost, and shares ended even |

We chose the last. It alone follows a budget that changes, and carries an old pool over. It needs no shared counter on the CAS path, except while blocks past N are held. The cost of that lock is not measured.

## What it costs

A block costs 2 MiB however little is written. Workers that wrote 256 KiB of each kept 64 MiB a host, where they had kept 492. `overcommit` gives that back, and with it the failing writes.
All evicting for memory is deleted, and so is the simulation's excuse for it.

## When the capacity falls

- Granted blocks stay writable. Stores come under the lower budget only as blocks are released, unless a hard limit would have the kernel kill the device.
- A block past the capacity cannot be renewed, so [as a victim it may give no room](bugs/victims-past-the-capacity.md).
- A device on the same machine [grows only into memory that has been given up](bugs/neighbours-grant-one-memory-twice.md).
- The agent's ticket carries the capacity, so an idle worker learns of it too.

## Checks

One simulated device in four has blocks that no memory backs, and a fault changes budgets. The witness fails any grant or renewal past the capacity, and one planted bug makes such grants.
`tests/release/test_upgrade_at_the_budget.py` upgrades a pool of 0.4.0 that holds 5,000 unwritten blocks and is at its budget.

## Wrong guesses

- That a limit on addresses was enough. Old blocks past it held the memory, claims below it succeeded, and so nobody evicted.
- That equal parts of a tmpfs were safe. They are only if no device has granted more than its new part.
- That whatever a worker holds could become room for its next claim.
- That the flag with which 0.4.0's workers ask for memory was free for another use. Managers took it for a wish for a run, and hid half the free blocks from that worker. The upgrade's test found it.
