# Parcels without timers

**A parcel that has been given waits for its heir, whatever the pause, restart or round trip. Blocks go only where they fit, and heirs copy the rest.** This revises [the giving of blocks](giving-blocks.md) and [the copying](copying-what-blocks-cannot-carry.md).

## The problem

Models that tested 0.6.0 lost whole hosts with nothing broken. A parcel's offers lasted for 60 s, its list went 64 KiB to a round trip, and the giver gave up after 65 s. So 3 million values across 20 ms were all lost. A pause of 70 s, or a restart of the giver, lost a quarter.

## Keeping a parcel

| Option | Verdict |
|---|---|
| Send the list first, and give afterwards | The best for a paused heir, since the giver could still choose another. But a list must then be amended for what is deleted meanwhile, and keepers of 0.6.0 would need the old order beside it, since a rolling reboot mixes both. Not built |
| The heir accepts first, and reads the list later | The blocks would die with its keeper, which a restart survives today. Not built |
| A keeper that stops waits for its parcels without end | Little code, but the unit kills it after two minutes, with all its other values. Not built |
| **Offers of a day, and the list left to the next keeper** | Chosen. The letters keep their order, so both releases give to each other |

An offer that does not lapse must be released by somebody. So an heir notes its tickets in a file, and asks after each until the giver denies it or is on no roll.

The hard part was a giver with no block left. Between two keepers it is on no roll, so a delete passes it by. `model/leave.pml` already had that state, as a fenced giver, and its rule holds: such a giver may go on only under the promise that has stood throughout. Hence the letter that asks an heir to hold its promise.

**A wrong guess:** that an heir whose host is attached will get a keeper, so that a giver may wait for it without end. [A tester stopped all deletes that way](bugs/a-killed-heir-held-up-a-drain-for-good.md).

## Round trips

| Step | Before | Now |
|---|---|---|
| A manifest | 64 KiB to an answer | 1 MiB under way |
| Hints | 1,024 to three round trips | 16,384 |
| Copies | 4,096 to a parcel, and 256 to a get | 16,384, and 8 MiB |
| Parcels | In turn | One to each heir. For copies, only to heirs whose victims are about as old |
| Walks of the giver's index | Several a parcel, with a sort | The lots and the order are kept, until a value comes or a device changes |

These are single runs on five cores of a machine whose load was above 130, so they are rough. The changes were not timed one by one, but for the last row. The figures for 0.6.0 are its testers', from quieter cores.

| `python/bench/leaving_hosts.py far` | 0.6.0 | Now |
|---|---|---|
| One host, 3 million values of 64 bytes, two heirs, 10 ms | All lost, across 20 ms | 17.2 s |
| 20 of 32 hosts, 130,000 such values each, 10 ms | None of 20 in 30 s, with 64 hosts and 4 KiB values on separate machines | 8.6 s |
| One host, 2 million values of 256 bytes, two heirs at their quotas, no delay | 17% in 30 s | 32.5 s with one heir copying at a time, and 19.3 s with both |

No value was dropped, and no get missed. In the second row the heirs were empty, and the only load was one reader. 64 full hosts were not run.

## Heirs that are short of room

An heir could be given blocks beyond its capacity, or evict whole blocks for them. Both cost values that were newer than some that stayed, and the drains' ledger had been loosened to allow it. Both are gone. The price is that a large host whose heirs are all at their quotas passes on only what they can copy in time, the hottest first.

The strict ledger then failed 4 of 50 runs. An heir whose blocks were being moved off a device evicted values in them, which made no room, and so took too many. It now evicts nothing while it awaits room, for up to 5 s, and 98 of 98 runs passed.

## What is left

- **One heir can get nearly all of a host,** if its values chain the blocks. Cutting a chain means copying the values across the cut first, and a full pool has no room for that copy.
- **A paused heir costs a shutdown its parcel,** unless the whole list had reached it. That is what sending the list first would mend.
