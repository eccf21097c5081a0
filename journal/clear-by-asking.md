# A clear asks every keeper

**The problem.** Up to 0.5.1 a shared key's hash took in its namespace's *epoch*, a word on every device, and a clear raised it. That word was the cause of a dozen bugs, and three stayed open:
two namespaces could [share a word](bugs/two-namespaces-share-an-epoch.md), a blank device [had to guess one](bugs/a-look-up-began-an-epoch-that-cleared-later-sets.md),
and a keeper [could not date every value](bugs/inherited-values-outlast-a-clear.md), so it did not wipe all that were cleared. Every call also paid a load for it.
An exact word for each namespace would end only the first. With no epoch, nothing is guessed.

## The clear

| Option | Verdict |
|---|---|
| One letter to each keeper, which walks its index and bars heirlooms of that namespace for 2 s ([patch](clear-by-asking/cold-start.patch), [model](clear-by-asking/bars.pml)) | Right, but the walk stalls that keeper's answers for as long as it takes, which is a second for two million values. The clear must end within 2 s, and the bar drops values that were set after it |
| The keeper walks in the background, and the caller polls | It needs a record of each clear, with a bound and a lapse. A clear that has given up goes on erasing |
| **The caller asks for one slice of 8,192 entries at a time** | Chosen. The keeper keeps nothing, and a get waits for one slice at most |

A value may pass from a keeper that has yet to reach it to one that has been past its new place. So each answer has the keeper's count of inheritances, a keeper says when a value may be on its way,
and one more round follows the last slice. If anything moved, the clear begins again. This needs no clock. `model/clear.pml` holds with three keepers and three gives, and fails without any one of its five rules.

**The price.** A clear needs every keeper on the rolls, as a delete does: it fails beside a paused one, and beside a former member's until that is restarted. A fenced host is on no roll.
Leaving a former member out was weighed. Its values hit again if it is let back in, and its keeper may sleep through both changes, so that would bring cleared values back.

## The values of 0.5.1

The index holds only hashes, so old values cannot be renamed.

| Option | Verdict |
|---|---|
| Start cold, as the patch does | An upgrade would lose every shared value |
| Freeze the old epoch, and go on hashing it in | One look-up. But a set beside a blank device must still guess it, for as long as the namespace lives |
| Keep old epochs with the keepers | Askers would have to collect them from all, and they would have to follow values to heirs |
| **New names have no epoch. A miss looks again under the old one** | Chosen. No new value depends on any device's word |

The words stay on the devices, and keepers copy them to blank ones as before. Any device's word is safe, since a clear or delete of 0.5.1 succeeded only once all had it ([its model](clear-by-asking/epochs.pml)).
A process that has seen all devices agree never asks again. A delete returns `None` until then. A restore no longer raises the words: the highest wins, and the restored device's values go with its fence.

- **Old users are refused** at `listen`, since their clears and deletes would miss the new names. New users refuse old devices for the same reason. An old clear needs every device, so one new device is enough to fail it.
- **Old keepers are not.** The first plan shut them out too. But a keeper that no device lets listen drops its shared values when it restarts, and their values would miss meanwhile. They do not answer a clear, which then fails.
- **The second look does not end.** A namespace that 0.5.1 has used pays one more round trip for each call that misses, and a new name ends that. Zeroing the word after a clear would hide the old values of a namespace that shares it.
  Ending with the last old value needs a mark in each new hash, and a census of the keepers. That was not built.
- **Two narrow gaps.** A get can miss once if a set replaces an old value between its two looks. A set that reaches only blank devices cannot erase its host's old value, which a get may later return, as it may another host's.

## Measured

Two hosts and two devices over TCP, on four cores of a busy machine, from Python, with values of 4 KiB. Medians in µs, the range of three alternating runs.

| Call | 0.5.1 | Now |
|---|---|---|
| `set` | 116 to 145 | 115 to 174 |
| `get_into` of the host's own value | 31 to 42 | 23 to 29 |
| Of another host's | 130 to 147 | 128 to 144 |
| A miss | 28 to 34 | 25 to 34 |
| `where_many` of 1 key | 38 to 48 | 95 to 127 |
| Of 256 | 164 to 173 | 298 to 349 |
| `clear` of an empty namespace | 1,392 to 1,457 | 151 to 176 |

A clear of 2 million values on another host took 1.1 s, and their room was free after 1.7 s. Of the 1,458 gets that asked that keeper meanwhile none missed, and the slowest took 11 ms.
