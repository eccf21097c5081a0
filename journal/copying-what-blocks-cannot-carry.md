# Heirs copy what blocks cannot carry

**A leaving host gives blocks wherever a quota has room for them. An heir copies the rest value by value, hottest first, and evicts only older values for them.** This completes [the giving of blocks](giving-blocks.md).

## The problem

Giving only whole blocks lost values that 0.5.1, which copied everything, had kept:

- Values chain a host's blocks together. Where no one heir had room for a chain it was cut, and the values across the cuts were dropped, though the heirs had 30 blocks of room for 20.
- An heir at its quota evicted whole blocks for whole blocks. With one hot and one cold value in each given block, it ended with 4 hot and 4 cold values, and none of its 8 warm ones.

## The options

| Option | Verdict |
|---|---|
| The giver repacks its own blocks, and the protocol stays | It needs slack on the right side of each cut. A drained host cannot claim a block, so a full one cannot do it. It also leaves the heir's own mixed blocks as they are |
| Copy the block at the cut, and give one to each side | The same claim, and an heir needs a block more |
| The bytes travel in the manifest | One note at a time through both keepers' threads, where a get needs no copy at the giver |
| The heir holds its victims in memory, and sets them again over the cold arrivals | They would miss meanwhile, and no delete could reach them |
| Copy whatever an heir must evict for, always | Exact, and the least code. But a shutdown waits 30 s, and a large host's values cannot cross a link in that time |
| **Blocks where they fit, and copies for the rest** | Chosen. With a deadline and over 1 GiB left, heirs at their quotas still evict whole blocks, and the last GiB is copied |

An heir at its `capacity` takes blocks as before, since it may exceed that for a moment and then evicts value by value.

## How it works

A parcel of copies has the same promise, manifest and receipt as one of blocks, so deletes and clears doubt by the same rules, which `model/leave.pml` checks for blocks alone. The heir reserves the room first and fetches afterwards, so a fence ends the copy along with its permits. The giver forgets a value only on the receipt, and offers a refused one to the next heir.

## What failed

- **Letting a parcel evict whatever was older than its values.** The heir with the oldest value ran out of cold ones in mid-parcel, and evicted a hot one while the other heir had only cold ones.
  Stopping at the next heir's oldest is exact, but where ages interleave it makes parcels of one value. So an heir stops at seven eighths of that age.
- **Believing an heir's free bytes.** Gaps too short for any value made two full heirs seem to have room, so neither evicted for more than one value of a parcel: 4,383 of 100,000 moved in 100 s. An heir now bids less than the smallest copy that it has lately failed to place.
- **Copying whatever was not busy.** One paused writer made a whole chain of blocks wait, and its other values were copied meanwhile, though the blocks could have gone.
- **The hope that this would delete code.** The forwarding of a half-given parcel could go if a parcel kept to one device, but then every value that lies on two would be copied, which a full pool has no room for. It adds about 400 lines.

## Measured

One host is drained, and its two heirs are at their quotas with older values. Once each, on a machine whose load was above 60, so the times are rough.

| Values | By blocks | By copies |
|---|---|---|
| 6,000 of 160 KiB | 2.2 s | 1.4 s and 1.9 s |
| 100,000 of 1,000 bytes | 1.0 s | 3.3 s |

Five of 16 hosts leave together under load, with every host at a quota of 32 blocks, pages of 160 KiB and 40% of the pool in use. This is `storm` of `python/bench/leaving_hosts.py`, with the hosts away for 1 s, alternately on ten quiet cores.

| | Runs | Took | Values dropped | Pages in use that stay usable |
|---|---|---|---|---|
| By blocks | 3 | 4.5 to 6.2 s | 911 to 1,096 | 97.6% to 99.4% |
| By copies | 3 | 1.6 to 1.9 s | 540 to 729 | 100% |

Copies are quicker here because no give is refused by a device's part of a quota. Hosts of more than 1.4 GiB were not run.

## What no design can mend

- **A deadline.** What cannot be copied in time can only go by whole blocks, cold values included.
- **A count that has been printed.** A host that leaves later may displace values that were passed on, like any newer set.
