# A contiguous claim that another device granted cost a cache values

- **Found by** a model that checked a record of requests.
- **How it showed.** One device had a cache's 60 values with gaps between them, and the other was empty. Claims of 24 contiguous blocks were all granted, yet the cache dropped 11 to 13 values.
- **Cause.** The search left its wish for a run as soon as one device had none, and the manager then had a place cleared there.
- **Fix.** The wishes are left when the claim as a whole is refused, or begins to wait.
- **Cost.** Room for a run is begun once every device has been tried, and no longer after the first.
- **Not covered** at first: [an add of a contiguous extent](a-granted-extent-cost-a-cache-values.md).
- **Test.** `test_a_run_that_another_device_grants_costs_a_cache_nothing`.
