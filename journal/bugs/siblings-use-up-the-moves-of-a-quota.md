# Claims within a quota were refused on five devices

- **Found by** a model that mended the shares, from another's lead.
- **How it showed.** Three workers of one host each kept to a third of its quota, with claims of up to 500 blocks. On five devices about one claim in 3,000 was refused as `quota`, within 0.3 s. None was on three, where a usual part holds the largest claim.
- **Cause.** The workers took turns at the part that had been moved. A claim gave up after it had seen room three times and a sibling had been quicker.
- **Fix.** In its first 500 ms a claim tries up to 24 times.
- **Cost.** Such a claim may be refused later than before.
- **Tried.** Managers counted equal claims of several workers as a series, so that all the rest of the quota went to one device. That helped only where one device could hold it all, and was dropped.
- **Test.** `test_workers_of_one_host_are_not_refused_its_quota_on_many_devices` in `tests/room/test_quota_moves.py`.
