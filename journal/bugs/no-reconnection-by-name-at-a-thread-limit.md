# No reconnection by name at a limit of threads

**Found by** the model that tested the clients. Version 0.3.0 has it too.

**How it showed.** A process at its `RLIMIT_NPROC` never reached a restarted device whose address was a name. A worker's claims were out of reach, and an agent's healthy host was fenced.

**Cause.** Each connection first starts a thread for a newer answer, if the last is a second old. The failure of that ended the attempt, although the addresses were known.

**Fix.** A look-up that cannot start counts as one that failed, so the last answer serves. **Cost:** none.

**Test.** `Resolver.GoesOnWithTheLastAnswerWhenNoThreadCanStart` fails without the fix.
