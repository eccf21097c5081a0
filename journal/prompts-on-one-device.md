# A prompt on one device

**A batch names its group and the one before it. The keeper gives each a home, grows there, and evicts in exact order until there is room there.**

## The problem

A cache grows on two devices in turn, and a value took any free run. So nearly every prompt lay on both, and a page is of no use without those before it.

## Options

| Option | Outcome |
|---|---|
| Stop alternating | Not built. A trial found 75 to 91% of a full cache on one device. A host would also lose all or nothing, and read from one link |
| Tag a prompt by its first page | Not built. All chat requests share that page, so all would lie on one device |
| Put a page beside the one before it | Not built. The same, and ranks have different keys |
| An order of eviction for each device | Not built. The trial's simulation lost 0.6 to 0.8 points of hits, and a device that gets no prompts keeps stale values |
| **Groups, and one order of eviction** | Room that comes free elsewhere is for the next new prompt, which goes where most is free. Once a 16th of the cache is idle, the batch moves there too |

A plug-in names a batch by its last page's tokens, without the rank, so all ranks agree. Only the first group that follows another joins it: the second is a branch, as after a system prompt.
A keeper remembers at least 65,536 groups, until it restarts. Sets of single values are placed as before.

To grow at home, the keeper tells its worker which device to try first. It sets aside the blocks of its reserve that lie elsewhere, for the next prompt.
A drain moves a device's blocks to one other, where they used to alternate.

## Measured

The chat trace through the plug-ins' `PromptCache`, with pages of 40 KiB, in 2 GiB on two devices. One device was then removed by force. The common first page counts as set again. One run each.

| | Hits | Full | Pages left | Of those, usable |
|---|---|---|---|---|
| Before | 35.55% | 100.0% | 25,881 | 49% |
| After | 35.55% | 99.9% | 27,750 | 87% |

Before, 51 such pages shared a block, which kept short prompts together. Larger pages would have done worse. The other 13% were not traced; branches from a prefix on the lost device must be among them.

## What it costs

One prompt is now read from one device. A long get from another host then had a single connection, until [threads shared it](pool-wide-cache.md#long-gets).

## Not done

A host's drain can divide a prompt among several heirs, though each keeps what it takes on one device. Ranks on different hosts choose their homes apart.
