# A get returned other bytes after a restore

**Found by** the model that tested recorded histories. Version 0.3.0 has it too.

**How it showed.** A set returned `True`, the device was put back to just before it, and the setter exited during the outage. Gets of that key then returned another namespace's deleted value.

**Cause.** [Each worker witnesses](../every-worker-is-a-witness.md) only its own answers. The index outlives the one witness of that store, so nothing fenced the host.

**Fix.** The writer notes a digest of the bytes in the index, and a reader that finds another misses and withdraws the entry. It lies in one more link at the end of the value's chain, which 0.3.0 frees and never reads.
The first draft had a hash of its own, which XXH3 replaced.

**Cost.** Each set and get reads its bytes once more; [the timings](../performance/release-0.4.0.md) have the figures. Each value takes a link, and the build needs xxHash's header.
A set whose buffer changes during the call stores a value that misses.

**Two regressions** were found by the model that tested the fix, and mended.

- Gets that shared a scratch buffer failed the check, and withdrew good values. After a mismatch, the reader now loads the value into a buffer of its own, and goes by that. `test_gets_may_share_a_buffer_for_what_they_do_not_want` fails without it.
- With the index's file system full, links ran out before entries, and sets of several pieces failed for good. Such a set now evicts up to one value for each piece. `Store.ASetOfSeveralPiecesEvictsAsManyValuesForTheirLinks` fails without that.

**Left.** A value that a library of 0.3.0 set, or reads, is not checked. A permit that a program passes around itself is covered by [testimony](../testimony.md), which came later.

**Test.** `tests/cache/test_cache_restores.py` fails without the fix. `digest_test.cc` shows that a late writer cannot spoil another value's digest.
