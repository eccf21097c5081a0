# A former member's keeper was rejected every 2 s

- **Found by** a model, while it mended the same for banned hosts.
- **Cause.** Only a `listen` could tell the keeper that it was a member again, and each denial is a rejection, which keeps the alert firing.
- **Fix.** On a connection for letters, an empty `cas` now tells whether the host is a member. It accesses nothing, so it is not logged. After one denial, a worker asks that first. A device of 0.5.0 always says yes.
- **A tester** then saw one rejection at each start of such a keeper, which listens because an earlier one did. It now asks first too.
- **Rejected.** Leaving repeated denials out of the log, which is promised to have every one.
- **Test.** `test_a_former_members_idle_keeper_stops_trying_until_it_is_a_member_again`.
