# A shared delete said "absent" while the value lived

A tester restarted a device and retried each `delete` that returned `None`. Some then returned `False`, and the setter still hit. With one device paused, 11 to 16 of 40 did so at once.

**Cause:** a delete went by the hint, and hints get lost. New memory has none, an asker clears those of a keeper that has not yet reconnected, a full bucket drops one, and a hint names only one of two copies.
For a key whose hint did not load, the answer of its neighbour's holder was taken as final.

**Fix:** a delete uses no hints. It asks every member on the devices' *rolls*, and says `None` unless all devices and all those members answer.

| Option | Outcome |
|---|---|
| A delete clears no hints, or a missing hint means `None` for a while after a start | Each mends one way to lose a hint. A paused keeper outlasts any time |
| Each device records who has published since it started | The same: a bucket can still overflow |
| Ask every member | A keeper that is reconnecting cannot be told from a host that has none |
| A count of deletes for each hashed key, like the epochs | Every get would load it, and with 16 million values each delete would take 16 others |
| **The device remembers which worker last listened as a host's keeper** | It knows whether that worker lives, and whether the host has blocks on offer. So a killed keeper holds up no delete, and one that is paused or handing over does |

Three orders make the roll complete. A keeper listens before it accepts its predecessor's blocks. It reserves no room for a shared value in an era that its lender has not tried; such a set used to go on after a quarter of its timeout, and now fails after half.
While it bequeaths, and for 2 s more, it erases but promises nothing, since an heir may have the bytes already.

**The price:** a letter to each member, and one paused keeper makes every delete in the pool say `None`, though it erases all other copies.

**`set` does not share the cause.** It never erased another host's copy, by a hint or otherwise: a key must name its contents.

**A wrong guess:** the first test wiped every device. That clears the namespace, so `False` was right there.

A tester then found two holes. A drained host's keeper was killed, and so left the roll, while its heir had a batch in hand: 156 of 200 deleted values came back. An heir now promises nothing until it has stored its batch.
And an empty value lies in no block, so it outlived a ban, in which its host is off the roll. A keeper then dropped those when it learnt of a fence.

Three more were reasoned out, and then shown by tests in `tests/cache/test_shared_cache_faults.py`.

| The copy that a delete missed | Fix | What lost |
|---|---|---|
| That of a host which was taken off the list of members and put back | The host stays on the roll, so deletes say `None` until its keeper is restarted. The next keeper may not listen, and drops the shared values | Dropping them at a denial: a paused keeper sees none, and one device with an old file would empty a member every 2 s. Raising the epochs would clear every host |
| An empty value, hit by its own host while the keeper slept through a fence | The keeper notes in the index which eras it has seen. Users that have others pass over empty values | Giving each a byte in a block would end the special case, but changes the index that 0.4.0 shares |
| An empty value, whose keeper slept while each device in turn lost its memory | The keeper drops them once no device is left at which it has listened from the start | Counting any device at which it has listened: the model showed that a keeper which wakes can reach a new one before it hears that the last old one is gone |

## The patches for empty values were not enough

They all assumed that nobody hits between an era's end and its host's hearing of that. A host that was on only one device's roll is on none once that device has forgotten it.
With its keeper and agent paused, its users reached the other device, and hit a deleted empty value. (Killing that other device, rather than pausing it, gave only misses.)
**`exists`, `size_of` and `touch` had the hole for values of every size,** and a paused keeper was enough: they believed the index. No document allowed that.

**Cause:** a hit that the value's own device took no part in.

**Fix:** every hit needs that device's answer in the value's era, in which the keeper is on its roll.

- An empty shared value takes one byte of a block. Private ones take none, so a library of 0.4.0 sees no change.
- A lookup of the host's own values loads one byte from each of their devices, while the epoch is on its way.
- A keeper sends "there", and an empty value, through the value's device instead of the ask's. No note changed.

That replaced the drop at a fence, the anchors, the digest of eras in the index, the wait for it, and the drop by a keeper that gets no block. `model/deletes.pml` has one rule in place of four.
`where_many` is still a guess, as it says.

**The price:** an empty shared value is lost with its device, needs room, and counts as one byte in the statistics. A keeper of 0.4.0 would take it for damage, and start empty.
On a busy machine, over shared memory, `exists` of one own value took 7, 6 and 8 µs against 5, 4 and 33 before, and of 256 took 131, 118 and 102 µs against 113, 100 and 101.

**What lost:** a fresh answer from one of the keeper's anchors. It would have been one more patch, and left the lookups as they were.

## Two more, from the independent check

| What it showed | Cause | Fix |
|---|---|---|
| A delete returned `False`, and the value went on hitting | The model assumes that a keeper listens wherever it reserves room. The code only ensured that it had tried | It must have listened at that device in that era. Until then a set that would land there fails, [unless the device has refused](a-device-that-refuses-a-keeper-fails-its-sets.md) |
| `get_into` gave a deleted value's size, as an error, if its buffer was too small | That answer loads nothing, so no device took part | Such a size is confirmed as a lookup's is |

## The other two ways onto a device

A set is not the only one. Both of these were first read, and then shown on real processes: the delete returned `False`, and the value hit afterwards.

| Way | The hole | Fix |
|---|---|---|
| A new keeper accepts its predecessor's blocks | It listened at one device, and accepted on all. It was paused, and that one lost its memory | Its worker passes over the offers of each device at which it has yet to listen, and it waits for that device as for a silent one. Where it is refused, it accepts the blocks and drops their shared values |
| A device's drain moves a block | The copy could lie on a device that refused the keeper. The drained one then lost its memory | The move waits until the keeper has listened there. If it is refused, only the block's private values move |

**What lost,** for the first, by reasoning alone:

- Dropping the values on devices that are away. A keeper's restart during a device's would lose them.
- Waiting for every device before any accept. The other devices' offers could lapse meanwhile.
- Accepting first, and then confirming that the first device still has the keeper. A delete does not read all rolls at one moment.

**The price:** if a device serves a new keeper's loads but never answers its connection for letters, the private values there are lost too, after 30 s or more.
