# A drain passed over a member that opened its cache meanwhile

- **Found by** a new test of two overlapping drains.
- **How it showed.** Values were dropped for lack of room beside an empty member, which had begun to share 6 s into the drain.
- **Cause.** A head that took none of its first five letters was struck out for good.
- **Fix.** A head that appears on the keepers' roll is tried again.
- **Test.** `test_a_full_pools_drain_keeps_its_values_on_a_device_throughout[the heir is drained]`.
