# The test of a debt counted the reserve as a second payment

`test_a_cache_pays_a_debt_once_however_many_threads_insert[take]` lowers a quota to 2,600 blocks, and wants the cache to stay above 2,000. It failed once in 48 on starved cores. **The test was at fault.**

With 24 copies on four cores, 5 of 96 fell to between 1,952 and 2,000. In the twelve lowest, the debt had been paid once: the cache stood at 2,504 or more just afterwards.
It sank only in the next second. Slow refills raised the reserve to its cap, an eighth of the quota, and takes end as many victims again ahead of the next refill. That allows 2,600 less twice 325.

The test's reserve now has at most 64 blocks, and its limit is unchanged. Of 96 under the same load, the lowest was 2,288.

**A wrong guess** was that a swamped worker could not renew its victims. No insert was refused.
