# An agent's restart voided the rule for blackouts

- **Found by** a model that tested the core.
- **How it showed.** Five of eight hosts were cut off for 10 s while one of them had its agent stopped. All five lost their claims.
- **Cause.** A host in grace counted as live but never as silent, so the silent were no majority.
- **Fix.** A host whose workers stand in counts as silent when they are. One with a long grace counts neither way.
- **Cost.** None.
- **Test.** `SilenceTest.AHostWhoseWorkersStandInCountsTowardsAMassSilence`, and the test after it.
