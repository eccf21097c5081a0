# A host above its quota went on claiming while a device was away

- **Found by** a model that tested the recorded histories.
- **How it showed.** Holding 100 blocks under a quota of 10, a worker that dropped and claimed got 2,000 grants in 4 s.
- **Cause.** Devices allowed every renewal. Only the library held back, and only once all devices had answered it.
- **Fix.** The device refuses a renewal to a head that is above its share, and the library's own check is gone. [Moving a quota](../moving-a-quota.md) has the design.
- **Cost.** If a quota is changed while a device is away, a host renews nothing on a device where it is above its usual part. The same holds while only managers of 0.3.0 run.
- **Test.** `src/device/memory/renewal_test.cc`, `AQuotaRefusesItOnlyToAHeadThatIsAboveItsShare`, and `Renewal.IsRefusedToAHostAboveItsQuota` in the worker.
