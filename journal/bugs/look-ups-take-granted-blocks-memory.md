# Look-ups, hints and offers' bodies took the memory of granted blocks

**Found** by a model that tested 0.5.0's devices. Looking up 409,600 absent shared keys grew the device's file by 489 MiB, and 140 of 337 granted blocks could not be written. [Bodies](offer-bodies-escape-the-budget.md) were known to do the same.

**Cause.** Even a load gave a page of hints its memory. The capacity fell as they grew, but that takes back no grant.

**Fix.** A load reads an unseen page from the file, which allocates nothing. Four times a second the device works out what would be left of its file system and cgroups if it and its neighbours wrote all that they may have granted. Hints and bodies take only that, beyond 1 MiB for bodies.
Setting their whole size aside was rejected: hints have 512 MiB at 8 TiB, and bodies 256 MiB a host, so small machines would have no capacity.

**Cost.** With no spare memory, a hint is not stored and a large `give` fails.

**Tests.** `test_a_look_up_takes_no_memory`, `CacheArea.AHintTakesOnlySpareMemoryAndAClearNeedsNone`, and `ControlAreaTest.BodiesTakeOnlySpareMemoryBeyondTheirFirstMebibyte`.
