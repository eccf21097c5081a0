# A device's drain crawled for a cache at its quota

- **Found by** a model that tested 0.5.0.
- **How it showed.** It moved 7 MiB a second, and the command gave up after 60 s.
- **Cause.** The keeper freed one block of the quota, and each move needs a round of the managers to carry that to another device.
- **Fix.** It frees a 32nd of what is to move. 600 MiB then took 12 s, and cost 20 MiB of the coldest values. A quota with a little left costs no value, and is as slow as before until it is raised.
- **Test.** `test_a_cache_at_its_quota_makes_way_in_proportion`.
