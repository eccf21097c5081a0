# A rotation of keys left the devices in doubt

- **Found by** a model that tested the fixes to the daemons.
- **How it showed.** With one manager down, no ban was complete after a rotation, and a wiped device got no policy from the other.
- **Cause.** It came with [the lasting doubt](restored-device-loses-a-ban.md). Marks are signed with the root key, so none from before the rotation's last restart counted.
- **Fix.** Only the loss of the memory needs a signature. A host that made up a mark to end the doubt would gain nothing that its last true mark does not give it.
- **Cost.** None.
- **Test.** `Copies.AMarkFromBeforeAChangeOfKeysEndsTheDoubt`.
