# Many namespaces, many rules and tiny values

**Found** by a model as a tester. 15,000 namespaces hid their host from `list`. 16,000 gave a scrape of 96,001 series, and cost a manager 64 MiB. With 1,000 limits and 3 million values, a restarted keeper's sets failed for 9 to 14 s. 63 MiB of 8-byte values under a limit evicted all others on their host.

**Cause.** Neither an agent's answer nor the metrics had a bound. The keeper walked the index once for each rule. A limit counted no entries.

**Fix.** An agent sums those beyond its 8,192 busiest, and the metrics those beyond 1,024, unless they have rules. The keeper walks once. A host keeps at most one value for each 256 bytes of a limit.

**Test.** `test_many_namespaces_hide_no_host_and_flood_no_scrape`, `test_a_limit_bounds_the_number_of_tiny_values`. The single walk has no test, since only its time differs.
