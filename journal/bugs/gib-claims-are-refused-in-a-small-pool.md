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
- **Test.** `tests/placement/placement_test.cc`, `ExpectedToFailGigabyteClaimsAreGrantedInASmallPool`.
