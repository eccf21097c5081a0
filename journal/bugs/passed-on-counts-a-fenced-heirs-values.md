# "Passed on" counted values that an heir had lost

- **Found by** a model.
- **How it showed.** An heir took one of two values, and was fenced while the drain waited for another heir. The drain reported two as passed on, and one was left. So it did if the heir's keeper was killed.
- **Cause.** At the end, an heir [reports its losses](passed-on-counted-evicted-values.md). It gave no more than its evictions, so that deleted values would not count. A fence is no eviction, a new keeper knows nothing of what the last one took, and a dead one does not answer.
- **Fix.** An heir notes the eras in which it stored the values. If one has ended, it also owns up to the missing values that evictions do not explain. Each receipt names the heir's index, and the holder counts what each heir has taken. That is lost if the index changes, or if the heir gives no account and has left the roll. All of these count as out of reach.
- **Not chosen.** The holder could ask the pool for every value at the end, but that cannot tell a deleted value from a lost one.
- **Cost.** Values that were deleted or passed on again count as lost too, if their heir then meets such a fault in the same drain.
- **Test.** `test_only_what_an_heir_still_holds_counts_as_passed_on`.
- **Open.** The notes are in the keepers' memory. So a loss is still missed if the heir's keeper has restarted before the fence, or the holder's before the heir's was killed. To keep them takes a file of 16 bytes a value, for a count after two faults in one drain, and that was not built. The expected failure is `test_what_an_heir_loses_after_its_keepers_restart_does_not_count_as_passed_on`.
