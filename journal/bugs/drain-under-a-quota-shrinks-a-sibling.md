# A drain under a quota shrank a sibling's cache

- **Found by** a model that tested the fixes.
- **How it showed.** Two caches share their host's quota, with about 280 blocks each, and devices are drained and undrained again and again. In 7 of 28 runs one cache fell below 60 blocks for a moment. Beside a sibling that stayed on a draining device, a cache was halved for good.
- **Causes.** The managers took the blocks on a draining device off the quota, and divided the rest evenly, whoever held those blocks.
  And a worker added the blocks that it had moved to its share, up to the most that it had been allowed in the last second. After one generous round it grew to 500 blocks on a share of 280, and took each victim of its sibling.
- **Fix.** While a host with a quota has blocks on a draining device, the managers read its workers' counts from every device, and divide the whole quota. The figures name the draining devices, and the worker counts its blocks there against its share.
  A move then changes neither side, so the worker's guess is gone. A worker of 0.3.0 gets its part less its blocks there.
- **Not enough.** With the managers' half alone, two runs of six still fell below 40 blocks. The one that was traced showed the second cause.
- **Cost.** One more load from each device in each round, during such a drain. Under a manager of 0.3.0, a cache that moves gets its share back only with the next figures.
- **Tests.** `test_a_cache_keeps_its_part_of_a_quota_while_its_sibling_lies_on_a_draining_device` in `tests/room/test_quota_moves.py`, and `BlocksThatDrainUseUpTheirHoldersPartOfAQuota` in `src/daemons/manager/water_level_test.cc`.
