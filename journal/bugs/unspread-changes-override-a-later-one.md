# Over 256 changes that did not spread override a later one

- **Found by** a model that read the journal.
- **How it showed.** A device lost its memory while the only manager with its last changes was stopped. A ban then succeeded, and was lifted when that manager returned. The test raises the counter on the manager's disk in place of 300 commands.
- **Cause.** [Counters leap by 256](../policy-merge.md) for new memory, and the lost changes had counted further.
- **Fix.** A policy whose floor is a whole leap lower overrides no setting that was made since the leap, whatever its counters. For that a device gets the floor before any other setting, and a reader takes the header's settings only if two loads agree.
- **Not chosen.** A larger leap uses up the 24 bits. Refusing the 257th change while a device is away would refuse a ban. Comparing floors that differ by less than a leap would let a manager that had leapt at the same time as another, and then failed to write, undo an ordinary change.
- **Cost.** One more round trip for each device after a leap.
- **A second case.** The lost past had leapt too, so neither floor was a whole leap lower. Floors that differ by less cannot follow from each other, and a device that is sure has every complete change. So a manager that finds both takes what the devices have made since their floor. Only the devices win by this, so the leap that failed to write still undoes nothing.
- **What is left.** The lost past may have counted a whole leap beyond the devices' floor and leapt there, the pool may leap again before that disk returns, or no device may be sure then. The larger counter then wins, as before.
  Letting sure devices win whatever the floors are would cover the first. But a machine that is put back while it runs also seems sure, and has a floor that is a whole leap lower, and the disk's ban would then be dropped. The floors cannot tell the two apart.
  Stamping each leap with the time could, if the devices' clocks agree. That needs another word in the policy, and was not built.
- **Tests.** `Policy.OneThatMissedALeapOverridesOnlyWhatWasMadeBeforeIt`, `NewMemory.KeepsWhatWasDecidedSinceAgainstADiskThatLeaptApart`; `300_earlier_changes` in `test_lost_policy.py`, whose case with three lost leaps is expected to fail.
