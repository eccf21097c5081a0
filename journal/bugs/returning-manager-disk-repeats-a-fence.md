# A manager's returning disk repeated an old fence

- **Found by** a model that followed the other models' leads.
- **How it showed.** A backup stood in for a disk after a power loss. When the real disk came back, a healthy host lost its claim.
- **Cause.** An order that a device does not have was tied to whichever incarnation the host had there, though the order was older than the device's memory.
- **Fix.** A device records the counter floor at which it began to admit hosts, and an order up to that is tied to no incarnation. Dropping such orders in the merge was the first idea, but a device that was away must still get them.
- **Cost.** A fence that reached only a device which had missed that floor is not finished on the new device. Its command exits with 1.
- **Test.** `ReturningDisk.RepeatsNoFence`.
- **A wrong guess.** That this held for every order. In seed 309183 a revoked key attached to a new device before the revocation got there, and was never fenced. Exempting the revocation's own order was not enough, since a later one takes its place. So an old order still [fences a revoked key](returning-disk-fences-a-replaced-host.md) (`ReturningDisk.FencesARevokedKeyThatHasAttachedSince`).
