# A returning disk repeats a fence of a host that was once replaced

- **Found by** a model that tested the fixes to hand-overs and fences.
- **How it showed.** As in [the mended case](returning-manager-disk-repeats-a-fence.md), but the host's key had been revoked long before. It lost its claim.
- **Cause.** An old order is carried out for any head with a revoked key, and not only if the revocation is news to the device.
- **Fix.** **Open.** The floor is written a round before the order is tied, so by then nobody can tell that it was news. The device would have to record that.
- **Cost.** None.
- **Test.** `tests/cluster/test_open_policy.py`, expected to fail: `once_replaced`.
