# A quota moved to a device that its host did not know

- **Found by** a model that tested the leads that others had left.
- **How it showed.** With a third device missing from its `cluster.toml`, a host that held 8 of 512 blocks was refused every claim.
- **Cause.** The emptiest device got the whole quota, attached or not.
- **Fix.** Only a device on which the host is live gets any. [Moving a quota](../moving-a-quota.md) has the design.
- **Cost.** None.
- **Test.** `src/daemons/manager/manager_test.cc`, `AQuotaMovesOnlyAsFarAsAClaimThatFitsNeedsAndToWhereTheHostIsAttached`.
