# A leaving host gives its blocks

**A host that is drained, or shuts down, gives its blocks to other members, and sends them the list of values. No byte is copied.** This replaces [the heirs that pulled values](cache-drains.md#a-host).

## The problem

A drain copied each value into room that an heir had to find first. In a full pool that room was the leaver's own blocks, so the leaver dropped cold values to make way, guessed how wide the way had to be, and raced other hosts for it.
With no fault and no other claim, a drain lost 105 of 1,330 values and reported 5. Drains and heirs had had 78 bugs, and each fix added a guess about when room would come.

## The options

| Option | Outcome |
|---|---|
| A signal from the pool, or a queue of drains | Not built. It would close the losses of overlap, and leave the lone drain's |
| Go on copying, from a mark on the host, and let heirs evict at once ([the patch](giving-blocks/copying.patch)) | Five of 16 hosts left a pool of 2 GiB in 1.4 to 4.2 s, at 0.5 GB/s in all. 60 GB would take two minutes, and a cut half way left 27% of the pages usable |
| Slabs of one namespace, each with a footer that lists its keys | Not built. It needs a new allocator, and the blocks of 0.5.1 would still mix namespaces |
| Second copies, or custodians | In a simulation of 64 hosts, a storm of 20 takes both copies of 9% of the pages, and copies cost 38 points of hits where room is short. Custodians make every get remote |
| **Give the blocks** | A given block is never free, so it needs no room and nobody can take it |

## What had to be decided

**Which blocks go together.** A value may lie in several blocks, and on several devices. The blocks that values connect form a *lot*, which goes to one heir.
Pages whose size divides a block, or is a multiple of it, give many small lots. Other sizes chain a host's blocks into a few large ones.
A lot is cut only if no heir's quota or capacity takes it whole. Kruskal's algorithm, with the time of use as the weight, then severs the coldest values that it can.

**Who gets them.** The heir with the fewest blocks, in up to 16 parcels, the hottest first. Twenty hosts that leave together would all choose the same heir, so a proposal names the most load at which it stands, and an heir that has grown declines.

**When the list goes.** After the give. Sent before, it would outlast a crash of the giver, but deletes would make it stale, and each refusal by a quota would waste it. A crash loses all that the giver still has anyway.
The heir keeps nothing that the giver cannot repeat, so its keeper may be restarted or killed between the give and the adoption.

**Gets meanwhile.** The giver's entries stay until the receipt, with the heir's head in place of their blocks' words. So its hints stay, erasures still reach them, and a refused give only puts the words back.
Holding asks back at either keeper would have been simpler, but an asker takes a holder that is late for a paused one, and passes over it for a second.

**Private bytes.** All gaps are zeroed, since nothing records which once held a private value. Gets go on meanwhile. What dies between that and the seal is zeroed afterwards.

## The model

`model/leave.pml` was written first. It holds in 2.4 million states with four faults, and breaks without any one of its 13 rules. Three of those were not in the first sketch:

- A paused private writer's store can land between the wipe and the give. So a block with an abandoned store is first given to its own host, which changes its word.
- A manifest that was slow could arrive after its giver had been fenced and a delete had succeeded. So the heir doubts deletes from its promise on, and takes a manifest only under that promise.
- A fenced giver could come back and ask for a new promise. So a parcel's letters go only through its own device, in its own era.

## Measured

`python/bench/leaving_hosts.py`, once each, on four cores of a machine whose load was above 50. Pages have 160 KiB unless it says otherwise, so they lie across blocks.

| One host leaves, of five | Took |
|---|---|
| 100 values of 1,000 bytes | 0.29 s |
| 100,000 of 1,000 bytes | 1.07 s |
| 100,000 of 40,000 bytes | 1.26 s |
| 1,000 of 4 MiB | 0.43 s |

| Hosts leave a full pool under load | Took | Pages in use that stay usable | Hits, and with nobody leaving |
|---|---|---|---|
| 20 of 64, with 40% of the pool in use | 2.1 s | 99.8% | 90.1%, 89.7% |
| The same again, on the final code | 1.5 s | 100% | 90.1%, 89.9% |
| 5 of 16, with 60% in use | 0.7 s | 97.2% | 89.1%, 88.9% |
| The same, with pages of 128 KiB | 0.7 s | 99.7% | 90.0%, 90.0% |
| 5 of 16, with 40% in use and every host at a quota | 4.5 s | 97.9% | 89.3%, 89.7% |
| The same, with pages of 128 KiB | 4.5 s | 100% | 89.9%, 89.2% |

With 60% in use, a large lot doubles one heir, which is then asked for blocks. That cause is from reading. Cutting lots for balance alone was not built: where the hot values lie together it would not help, and elsewhere it drops values in a pool that has room.

## What failed

- **Dating each parcel by its own arrival.** A later, colder parcel seemed newer, and evicted an earlier one. The old heirs had had the same bug. Ages now go by the quickest letter.
- **Judging capacity by the largest namespace.** A full one cost another all its 50 values. Bids now list every capacity.
- **Choosing an evicting heir by its load.** At a quota that never changes, so one heir took parcel after parcel: 93.6% stayed usable. Choosing by the oldest value gave 92.1%, since that may lie beside a hot one. By the coldest block it is 97.9%.
- **Promising room under a quota, and not keeping it.** The heir's own sets took it.
- **Waiting for a silent keeper before anybody evicts.** That suits a drain. With a deadline it lost everything.
- **Taking a give on two devices for one step.** The drains' ledger missed a value in 2 runs of 21. The likely cause is an heir whose own drain began between the two gives, which a test then showed to sever every value on both devices. The giver is drained, so it cannot take its blocks back. The heir forwards them. The model has one block, and so does not cover this.
- **Ending the keeper right after the receipt.** A get that had loaded its hints before then found nobody. It now loads them again.

## What is left

- Values across a cut were dropped though the heirs had room together, and ages went by whole blocks. [Heirs now copy those](copying-what-blocks-cannot-carry.md).
- Hosts that left together [chose by old bids](bugs/leaving-hosts-chose-by-old-bids.md).
- It is more code than what it replaced, by about 1,000 lines. The estimate had been 650 fewer. It had left out lots, the choice of heirs, quotas and the two ends' state.
