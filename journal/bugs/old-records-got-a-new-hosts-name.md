# Old records got a new host's name

- **Found by.** A model, testing 0.5.0.
- **How it showed.** Once workers' joins had wrapped the ring of events, a replaced machine's rejections bore its successor's name.
- **Cause.** Revocations were known only from that ring.
- **Fix.** If it has wrapped, and lacks a revocation that the policy has, older records of that head get no name.
- **Test.** `Search.NamesNoHostWhoseRevocationMayHaveBeenOverwritten`.
