# A raw store that timed out landed in the block's next claim

**Found by** a model that tested the device, and by another that checked histories.

**How it showed.** A worker stored to its own block by address, the call timed out, and `release()` returned `True`. A sibling claimed the block, wrote
and read back its write, and later read the first worker's bytes. A stall of 0.2 s was enough.

**Cause.** Stores and CASes travel on two connections. A release, a renewal or a give waited only for the accesses that went through the claim's handle. A raw store
carries no word either, so the device let it into any block of the host.

**Fix.** A store by address or by permit now enters itself under each of the worker's own blocks that it touches (`raw_store.h`), until it is answered or a newer
link has answered something. Whatever waits for a claim to drain counts those stores among the claim's accesses. A reserve's drops come with no holding, so they get one
while such a store is under way.

A worker cannot hold up a sibling's release, and the first fix left that case open. A raw store to blocks that are not all the worker's own now loads their words first, and then goes as if by permit.
If the words show that the host does not hold them all, one piece goes for the device to reject and log, and it expects a free word. At first that store went as before, and a model that checked histories saw it land
in a block that the host had claimed meanwhile. Doing this for every raw store would have been less code, but doubles the cost of the usual one.

**Cost.** One entry in a map for each own block that such a store touches. A claim leaves only after its raw stores, as it does after its writes. A raw store to any other block takes a second round trip,
and if the sibling releases one of its blocks meanwhile it may land in part.

Since then, [a raw store reaches no sibling's block](../raw-stores-and-permits.md), and that second round trip is gone.

**Test.** `LateStore.*`, with one case for each way in which a block leaves, and `StoreToASibling.*`.
