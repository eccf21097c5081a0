# A keeper with no shared value or user was no heir

- **Found by** two models that tested the cache and the upgrade.
- **How it showed.** Members that had only read were restarted. The next host's drain dropped all its values for lack of room, in a pool that was 97% free.
- **Cause.** Only the keeper's memory knew that the host had opened a shared cache. An empty keeper on demand also ended after 10 s.
- **Fix.** A file in the run folder says so, and a keeper that listens for members stays.
- **Cost.** Such a keeper runs until `tenure down` or the boot. A keeper of 0.5.0 leaves no such file, so after the upgrade an empty member is an heir only from its next open.
- **Not chosen.** If every member's keeper listened, hosts with only private caches would evict those for others' values, and every shared delete would depend on them.
- **Tests.** `test_a_keeper_that_restarts_with_no_value_or_user_is_an_heir` and `test_a_keeper_on_demand_stays_to_be_an_heir`.
