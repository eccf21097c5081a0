# In a small pool, claims of 1 GiB are refused with room

**This is still open.**

- **Found by** a model that put the pool under stress.
- **How it shows.** In 256 GiB on four devices, 85% full, 19 to 22% of contiguous claims of 1 GiB are refused as `fragmented`. In 2 TiB none is.
- **Cause,** by reading. Small claims take the lowest free blocks, so they refill nearly empty segments.
- **Tried,** with `placement_speed tests/placement/small-pool.toml 150`, one run each. None was kept. To rank free blocks by their segment's occupancy needs a new summary in the device, so the last three rows only stand in for that.

  | Rule | Granted | Refused |
  |---|---|---|
  | As it is: small claims keep to 1/32 of a device | 592 | 106 |
  | To 1/8 | 429 | 417 |
  | To 1/128 | 571 | 117 |
  | To 1/512 | 562 | 135 |
  | After a refusal, they keep out of all segments with at most 16 blocks in use | 569 | 96 |
  | With at most 128 | 510 | 244 |
  | With at most 256 | 323 | 578 |
- **Traced,** by a map of the segments at each refusal. The free room lies in some twenty segments that hold a few small claims each, and those need five lifetimes, or 20 s, to empty. The quick fill at the start put them there, in two ways:
  - Marks that are never used hide low blocks, so small claims spread a quarter further than they need. On one device of that size 222 runs are refused, 49 if a worker marks at most 1/512 of the device, and 2 if small claims mark nothing.
  - The fill spills small claims from the busy devices to the others. As they turn over they return home, where they take each segment that a run releases. On four devices those three rules refuse 118, 104 and 56.

  So it passes: in 100 s, 118 are refused in the first 20, and 8 of about 1,900 after that, each with 94% of the pool held.
  Neither marks nor homes are worth giving up for it. The next thing to try is that a worker drops the marks of candidates that it discards, and that a device counts as cramped for small claims once only empty segments are free.
- **Test.** `tests/placement/placement_test.cc`, `ExpectedToFailGigabyteClaimsAreGrantedInASmallPool`.
