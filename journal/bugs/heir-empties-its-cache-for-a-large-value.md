# An heir emptied its cache for a few large values

- **Found by** a model that tested the new hand-over.
- **How it showed.** Four values of 1 MiB cost it 62 of its 64 MiB of small ones. The new hand-over had caused this.
- **Cause.** Its path evicted only in order of use, until a long run came free. It lacked the guard that sets have.
- **Fix.** Both now share the guard, which evicts whole blocks once an eighth is free. For an inherited value those must be wholly older, or it is declined.
- **Test.** `Store.EvictsWholeBlocksOfSmallValuesForALargeHeirloom`.
