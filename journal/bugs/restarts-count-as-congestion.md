# Restarts of a device counted as congestion

- **Found by** a model that tested the checks.
- **How it showed.** After two outages, a paused device was found late only after up to 0.5 s, and inserts waited for it.
- **Cause.** The wait across a broken link was measured as a slow reply.
- **Fix.** It is not measured.
- **Cost.** None.
- **Test.** `src/client/worker/middle/renewal_test.cc`, `FindsADeviceLateInTimeThoughThatHasBeenAwayTwice`.
