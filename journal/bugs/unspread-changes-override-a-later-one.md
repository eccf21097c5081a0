# Over 256 changes that did not spread override a later one

- **Found by** a model that read the journal.
- **How it showed.** A device lost its memory while the only manager with its last changes was stopped. A ban then succeeded, and was lifted when that manager returned. The test raises the counter on the manager's disk in place of 300 commands.
- **Cause.** [Counters leap by 256](../policy-merge.md) for new memory, and the lost changes had counted further.
- **Fix.** A policy whose floor is a whole leap lower overrides no setting that was made since the leap, whatever its counters. For that a device gets the floor before any other setting, and a reader takes the header's settings only if two loads agree.
- **Not chosen.** A larger leap uses up the 24 bits. Refusing the 257th change while a device is away would refuse a ban. Comparing floors that differ by less than a leap would let a manager that had leapt at the same time as another, and then failed to write, undo an ordinary change.
- **Cost.** One more round trip for each device after a leap.
- **What is left.** The lost past may have leapt too, or the pool may leap again before that disk returns. The larger counter then wins, as before. Only a clock could order two leaps that never saw each other.
- **Tests.** `Policy.OneThatMissedALeapOverridesOnlyWhatWasMadeBeforeIt`; `300_earlier_changes` in `test_lost_policy.py`, whose case with a lost leap is expected to fail.
