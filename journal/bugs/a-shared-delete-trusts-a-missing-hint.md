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
And an empty value lies in no block, so it outlived a ban, in which its host is off the roll. A keeper now drops those when it learns of a fence.

**Still so, by reasoning:** a keeper that is paused learns of no fence, and its host's users can hit the empty values meanwhile. A host that is taken off the list of members and put back has missed the deletes in between.
