# Parts of claims paid no debt

**Found by** a model, while it wrote `ConfinedHost.GetsItsShareFromAnIdleCache`, which is the test. A listener that answered with `release_blocks` was asked only every 500 ms, and counted as firm in between. The newcomer had 16 blocks of 1,024 after 3 s.

**Cause.** Only whole claims were counted as let go, so the request seemed unanswered.

**Fix.** Parts count too. It costs nothing.
