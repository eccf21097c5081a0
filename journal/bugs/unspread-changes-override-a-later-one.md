# Over 256 changes that did not spread override a later one

- **Found by** a model that read the journal.
- **How it showed.** A device lost its memory while the only manager with its last changes was stopped. A ban then succeeded, and was lifted when that manager returned. The test raises the counter on the manager's disk in place of 300 commands.
- **Cause.** [Counters leap by 256](../policy-merge.md) for new memory, and the lost changes had counted further.
- **Fix.** A policy whose floor is a whole leap lower overrides no setting that was made since the leap, whatever its counters. For that a device gets the floor before any other setting, and a reader takes the header's settings only if two loads agree.
- **Not chosen.** A larger leap uses up the 24 bits. Refusing the 257th change while a device is away would refuse a ban. Comparing floors that differ by less than a leap would let a manager that had leapt at the same time as another, and then failed to write, undo an ordinary change.
- **Cost.** One more round trip for each device after a leap.
- **A second case.** The lost past had leapt too, so neither floor was a whole leap lower. Floors that differ by less cannot follow from each other, and a device that is sure has every complete change. So a manager that finds both takes what the devices have made since their floor. Only the devices win by this, so the leap that failed to write still undoes nothing.
- **A third case.** The lost past had leapt a whole leap beyond the devices, or the pool leapt again before that disk returned, or no device was sure. The floors cannot order such pasts, since a machine that is put back while it runs looks the same.
  So the policy now lists its last 32 leaps with their times. A manager takes whatever the devices have made under a leap that is later than its own last, and then leaps above the floor that it has brought.
  On new memory, which a lost past may reach first, the later disk raises its settings on top.
- **Not chosen.** Counters from the clock: 24 bits last only in steps of a minute. Letting the later leap win everywhere: a leap that was never written would undo ordinary changes. A time for each setting would be exact, but takes a second word for each, which 0.3.0 would not carry along.
- **A wrong guess:** that the later disk need not take over the lost floor. The merge that followed then took it for one that had missed a leap.
- **Cost.** 32 words of the header, and one more leap when a lost past returns.
- **What is left.** The lost leap may seem the later, if its device's clock was ahead. The devices' leap may have no time, if 0.3.0 made it, or have dropped off the list. The floors then decide, as in the first two cases.
- **Tests.** `Policy.OneThatMissedALeapOverridesOnlyWhatWasMadeBeforeIt`, `NewMemory.KeepsWhatWasDecidedSinceAgainstADiskThatLeaptApart`, `PartedPasts`; `300_earlier_changes` in `test_lost_policy.py`, whose case with a clock that was ahead is expected to fail.
- **Closed since,** by [a quorum of managers](../quorum.md). A counter is on most disks before any setting has it, so no disk can be ahead, and leaps are gone with their tests. In their place are `Quorum.AChangeThatReachedOneDiskUndoesNoLaterOne`, `Quorum.NoFaultsUndoACompleteChange` and `outranks_earlier_changes` in `test_lost_policy.py`.
