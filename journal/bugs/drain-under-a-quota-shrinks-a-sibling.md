# A drain under a quota shrinks a sibling's cache

**This is still open.** One of its causes is mended.

- **Found by** a model that tested the fixes.
- **How it shows.** Two caches share their host's quota, with about 280 blocks each, and devices are drained and undrained again and again. In 7 of 28 runs one cache fell below 60 blocks for a moment, in four of them to nearly nothing. Nothing was refused. Version 0.3.0 fell to 28 in its one run.
- **Cause.** The managers take the blocks on a draining device off the quota, and divide the rest evenly, whoever holds those blocks. Their counts of the two kinds also differ in age, so shares swing while blocks move.
  The falls to nothing, with half the quota idle, have not been traced.
- **Mended.** A worker [added the blocks that it had moved](cache-at-quota-cannot-leave-a-draining-device.md) to a share that might have them already. They now never raise what it was lately allowed in all. With that, three of six runs on an overloaded machine still fell below 40.
- **What a fix needs.** Under a quota, the managers would have to know each worker's blocks on draining devices, and count them in its share. A worker's record has only its blocks on the others.
- **Tests.** `tests/cluster/test_open_room.py`, `test_a_cache_keeps_its_part_of_a_quota_while_its_sibling_lies_on_a_draining_device`. For the mended part, `MovesACacheAtItsQuotaOffADrainingDeviceAndKeepsItsSize` in `src/client/worker/evicting/insert_test.cc`.
