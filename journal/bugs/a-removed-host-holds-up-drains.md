# A removed host holds up later drains, and is blamed for what they drop

- **Open.** Found by a model that tested the wait for an empty heir between two keepers. That fix caused it, and stays, since the old bug lost every value.
- **How it shows.** Each drain that does not fit into free room takes 31 s, and says that a keeper was out of reach.
- **Cause.** The hint that shows a keeper to have been an heir has no age, and outlives its host.
- **A fix to try.** Pass over heads that are drained or not live.
- **Test.** `test_a_drain_does_not_blame_a_host_that_has_been_removed` is expected to fail.
