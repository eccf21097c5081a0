# A fork stalled the start of a keeper

**Found by** the model that tested the clients. Version 0.3.0 has it too.

**How it showed.** If a program forked just as the cache's thread started a keeper, its cache missed everything until the forked process ended.

**Cause.** `Child` learns that its exec has succeeded from the end of a pipe. The forked process had a copy of the writing end, and ran no exec to close it.

**Fix.** `vfork` returns only once the exec has ended, so any error is in the pipe by then, and `Child` waits at most 2 s for more. It cannot skip the wait, because ThreadSanitizer turns a `vfork` into a `fork`.
A lock against forks was not used, since that `fork` would take it too. **Cost:** after such a fork, the cache is back 2 s late.

**Test.** `Child.IsNotWaitedForWhileAnotherProcessHasItsDescriptors` fails without the fix.
