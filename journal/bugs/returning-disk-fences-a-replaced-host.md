# A returning disk repeats a fence of a host that was once replaced

- **Found by** a model that tested the fixes to hand-overs and fences.
- **How it showed.** As in [the mended case](returning-manager-disk-repeats-a-fence.md), but the host's key had been revoked long before. It lost its claim.
- **Cause.** An old order was carried out for any head with a revoked key, whichever key the host had attached with.
- **Fix.** An old order is tied to no incarnation. Just before that is written, a head with a revoked key gets a fence on the condition that its incarnation has such a key. The device records the key's generation, and judges.
- **A wrong guess.** That it was enough to ask whether the revocation is news to the device. If the backup is older than the revocation, it is news, and the host may still have the new key.
- **Cost.** A new form of the fence command. A device of 0.3.0 ignores the condition.
- **Tests.** `ReturningDisk.SparesAHostWithTheNewKey`; `once_replaced` in `test_lost_policy.py`.
