# A claim that a host's copy had released was `NotOwner`, not `Fenced`

- **Found by** a model that copied emulated hosts with their memory, in 10 of 10 copies. No bytes were wrong.
- **Cause.** A device finds a twin on each connection separately. The copy's release used the one for claims, and the original's read the one for data, so the device saw only a wrong word. `NotOwner` tells a program to fix itself, where `Fenced` tells it to recover.
- **Fix.** A claim's blocks stay until its accesses have ended, so only a twin can make the device reject one. Such an access now asks the device once on the claims' connection, where the twin shows, and answers after that.
- **Not chosen.** The worker could call itself fenced with no request. But then the device would not have fenced the copy, and `health` would not name the host. Raw accesses and permits stay as the device judges them, since a rejection is ordinary there.
- **Test.** `AClaimThatATwinReleasedIsFenced`.
