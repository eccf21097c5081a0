# A host that has followed a new address is excused too

**Open.** Found by a model that tested [the fix for a lost grace](time-to-follow-an-address-was-lost-or-kept.md), which caused it.

- **How it shows.** A device restarts at a new address, and a host follows before the managers do. If it then crashes before they follow, or up to 4 s after, it is fenced 60 s after they follow, not 3 s. No claim is lost.
- **Cause.** A manager's word of a new address excuses every host. Only a live agent gives that up, at its next look. A beat does not say which address it dialled, and the socket cannot tell behind a proxy.
- **Tried.** Leaving out that excuse if the server was started under the new address, so that only hosts unheard since then get one. The crashed host was fenced after 3.5 s, not 60.3. But a live host that still beat at the old address, and followed 12 s after the managers, lost its claims. That is worse, so it was undone.
- **Left to try.** An agent that tells the device which address it dialled. That needs a new feature in the protocol.
- **Test.** `Grace.ExpectedToFailGoesToNoHostThatFollowedBeforeTheManagers`.
