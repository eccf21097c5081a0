# A clear by the last release's library could miss a value that moved

- **Found by** the model that built the trial of [one order of victims](../one-order-of-victims.md), by reading. No release has it.
- **Cause.** A move gives a value a new entry, which may lie behind a clear's cursor. A clear therefore raises a mark, and begins again if an older value has moved. A library of 0.6.0 raises another count for a shared namespace, and for a private one does neither.
- **Fix.** The keeper reads that count too. It moves no private value while such a library is connected, nor for 2 s after it has taken an index over, in which users connect again.
- **Two mistakes in that fix,** which a tester found. A debt to another member took private values with their blocks, and now gets only blocks that have none. So did a large value among small gaps, which now takes shorter pieces, and then evicts in order.
- **Options that fail.** Keeping the entry's number needs a new version, and the old clear gives up on an entry whose version has changed. Keeping the old entry as a sentinel leaves a gap between that clear's walk and its erasure. Always moving to a higher number runs out of numbers.
- **Left.** An old program that is paused inside a private clear, from before a keeper's restart until more than 2 s after it, is unknown to the new keeper.
- **Tests.** `OldLibraries.*` in `src/client/cache/store_debts_test.cc`. `test_a_clear_by_the_last_release…` runs the real library, but seldom meets the race.
- **Cost.** Until a host's last old program has ended, its private values go with whole blocks, as in 0.6.0.
