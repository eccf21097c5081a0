# Room was made for a claim on a device that its host lacks

- **Found by** a model that tested the fixes to the shares.
- **How it showed.** A host whose `cluster.toml` lacked a device waited for 150 blocks. Another host's cache on that device lost 152 values, and the claim was still refused.
- **Cause.** The managers placed a claim on any device that answered them.
- **Fix.** They consider only those to which its host is attached.
- **Cost.** None.
- **Test.** `AClaimIsPlacedOnlyOnADeviceThatItsHostHas` in `src/daemons/manager/water_level_test.cc`.
