# A removed host held up later drains, and was blamed for what they dropped

- **Found by** a model that tested the wait for an empty heir between two keepers. That fix had caused it.
- **How it showed.** Each drain that did not fit into free room took 31 s, and said that a keeper was out of reach.
- **Cause.** The hint that shows a keeper to have been an heir has no age, and outlives its host.
- **Fix.** The hint counts only for a head that a device shows as attached and not drained.
- **Cost.** An empty heir whose whole host is down gets 5 s. A running host whose head once had a keeper still gets 30 s, since nothing tells that from a restart.
- **Test.** `test_a_drain_does_not_blame_a_host_that_has_been_drained_or_removed`.
- **Not enough.** [A former member](a-former-member-holds-up-drains.md) was still waited for.
