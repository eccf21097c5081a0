# How a drained host passes its values on

**It offers them in rounds. Heirs use free room first, and evict only older values, once a round has found none.**

## The problem

With no fault, and room for everything, a drain lost up to all of a host's values and logged that all were taken. A tester found seven ways. The common cause was that an inherited value was an ordinary set:
it always found room, at anybody's cost. The tests had used heirs with room to spare.

## The options

All but one of the options that were not chosen failed on paper.

| Question | Option | Outcome |
|---|---|---|
| When may an heir evict? | Whenever the victim is older | An heir that is drained too, or merely full, loses its values while a third host is empty |
| | **Only once no heir has free room** | A bit in the offer. Such a drain waits 5 s for members that have yet to answer |
| When is an heir full? | After two declined batches, as before | It may have room in another namespace, or for smaller values |
| | When it has declined each value | Every byte is fetched by every full heir, twice |
| | **A decline holds for all values of that namespace that are no smaller and no newer** | A few batches are fetched in vain |
| What of sets under way? | List again until nothing is left | An heir may take the old value of a key, and then vouch for the new one |
| | **Wait for the writers, and list once** | 5 s for a paused one |
| How old is a value? | Its idle time before the offer's arrival | A slow letter's values seem newer, and evict those of the last batch |
| | **All offers are dated from the quickest** | The offer carries the time since the first |
| What of a full pool? | Let heirs evict at full speed | They lose 64 MiB a batch, while the holder's blocks come free |
| | Evict or drop a 256th, doubling at each standstill, and offer block by block | Built first. Over 2,000 of 2,048 values stay, but not the hottest |
| | Move the hot values of those blocks into the places of the coldest | It still drops as many, and each move races with deletes |
| | An heir keeps that 256th in its own memory until the end | Built second. All 2,048 stay, but those miss meanwhile, and [any upset loses them uncounted](bugs/values-in-an-heirs-hand-are-lost.md) |
| | Give the blocks themselves to the heir | It would lose nothing. The heir would have to adopt entries, capacities and private neighbours with them, and both sides be readable in between |
| | **Empty the block whose last use is longest ago, and widen the way later** | 2,040 of 2,048 stay, and all of the hottest tenth. It is how a cache makes room for any other host |
| What if others take the freed blocks? | Go on making way | All values are dropped |
| | **Heirs then demand their shares** | The holder infers it from the blocks freed and the bytes taken. 265 to 569 of 814 values stay, as the heir's share allows |

`Will` has these rules and no I/O, so a seeded test drives it against real stores. `test_drain_ledger.py` does the like on real processes.

## What failed

- The seeded test found that a decline does not hold for good: a later eviction can free more than it needs. Declines are now forgotten after each round in which an heir evicted.
- In a full pool, the first order of blocks [freed none](bugs/full-pool-drain-loses-hot-values.md) unless values were used in the order in which they lay.
- After an outage, values that a decline covered still counted as unreadable. They stayed in the blocks that were to make way, so none came free. The seeded test found that. The first guess blamed the clock of failures.
- The heir's get counts as a use on the holder. So ages are noted once, with the list.

## Limits

A keeper of 0.5.0 ignores the new bit, and evicts as it did. An heir is given up once it has been gone for 30 s, and a value once it has failed for 30 s while every device answers.
