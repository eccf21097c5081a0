# A cache at its quota could not leave a draining device

- **Found by** a model that tested the recorded histories.
- **How it showed.** All 40 inserts in 8 s were refused as `quota`, and `evict` was never called, though the other device was empty. Version 0.3.0 refused two.
- **Cause.** The managers take the blocks on a draining device off the share. The insert did not count on victims there to give that back, so it seemed hopeless.
- **Fix.** Where the quota is what binds, such victims count, and [the share counts the blocks there](drain-under-a-quota-shrinks-a-sibling.md).
  Once its victims have freed a sixteenth of the quota, a small insert waits for the parts to move, or it would end every claim on that device.
- **Cost.** While a cache moves, some of its inserts wait for a manager's round.
- **Test.** `src/client/worker/evicting/insert_test.cc`, `MovesACacheAtItsQuotaOffADrainingDeviceAndKeepsItsSize`.
