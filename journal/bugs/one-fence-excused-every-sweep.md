# One fence excused every open sweep in the audit, for good

- **Found by** a model that read the changes to the checks.
- **How it showed.** From reading: after a manager's fence for `device-lost`, blocks that were owed stayed unswept with no violation, even once the server was in use again.
- **Cause.** [The fix for an old server's audit](the-audit-of-an-old-server-failed.md) cancelled the deadlines, though a server that is unnamed can be named again.
- **Fix.** That fence only stops the audit's clock. An attach or a worker's CAS starts it again, since an unnamed server allows neither.
- **Not chosen.** A fresh 10 s at the return would let repeated fences put a deadline off for ever.
- **Tests.** `Rules.SweepsAreOwedAgainOnceTheServerLetsAHostAttach` and `AFenceForALostDeviceExcusesNothingWhileClaimsGoOn`.
