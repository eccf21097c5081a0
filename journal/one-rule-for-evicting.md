# One rule for evicting

Twelve bugs of `evict=` were one fault. The library's loop guessed how many blocks a claim lacked from pool-wide counts of any age. After a refusal it
assumed that all but one block would fit, and it gave up after 16 rounds. So it ended victims for claims that could never fit, and refused claims that could.
The simulation and the placement test each had their own copy of the loop, and saw none of it.

[The rule](../docs/users/reserves.md#evicting) now lives in `src/client/worker/evicting/`, and the library, the simulation and the placement test all drive it.

| Part | Job |
|---|---|
| `Survey` | Asks each device for its free count, whether it drains, and the host's quota and holdings |
| `RunMap` | Reads a table, for the runs of blocks that are free or the worker's own |
| `reckon` | A pure function from those facts to a device for each claim, and the least number of victims |
| `Insert` | One call's state: evict, wait, claim, or claim for the last time |

## Decisions

- **Small inserts keep their one round trip.** A claim of up to a sixteenth of what the worker holds fits on one of at most 16 devices by victims alone. It needs only to know
  which devices drain, from its share or from a survey of the last second. A drain that began within that second can cost one such insert its victims.
- **Victims stay with the worker until the claim is made.** Without a limit on rounds, the 5 ms tick would have freed them for a rival while a slow `evict` went on, to the end of the cache.
- **The claim begins under the same hold of the lock as the last reckoning.** Otherwise threads take each other's victims, and are refused.
- **Six setbacks end the call.** A round that the facts allowed can still lose free blocks to a rival. After two such rounds it counts only on its own blocks, which it renews.
  Where it cannot renew, each lost round costs victims, so there has to be a bound.
- **A run asks for one victim at a time**, and later for an eighth of those so far. One victim can join two stretches, so no larger number is surely needed.

## Wrong guesses

- At first one setback was enough to distrust free blocks. A device that became late in the middle of a round then doubled the victims: the round moved on, was refused elsewhere,
  freed what it had won, and the next round passed over those blocks. A large insert now waits for the late device that has its victims.
- For takes at the memory budget, reporting `evict` to the managers was not enough: a quarter of the writes still failed. The share aimed at exactly the budget, by an average that
  included the reserve's unwritten blocks.

## Cost

An insert that is refused, or is large and needs victims, takes one more round trip, to every device. A contiguous one may read the tables: 8 bytes for each block of a segment in use.

## Test

`src/client/worker/evicting/insert_test.cc` builds 200 seeded pools, over devices, quotas, drains, sizes, runs, batches, emptied victims and victims that are being read. A second form adds reserves, release requests, a quota's share and another thread's hopeless claims. It compares each
insert with the tables. `tests/python/test_evict_rule.py` has the cases on real processes.
