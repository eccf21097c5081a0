# A placed claim left a device where room was coming

**Found** by the simulation, in one of 14,000 seeds of `--only-full-pool`: a waiting claim of 285 blocks had no room after 2 s, beside a holder that released its oldest claims.

**Cause.** A claim moves on to the next device once its place has gained no room for 500 ms. The figures lag, so it went on counting the old place's free blocks, and then compared the new place's with those. It moved on again while room was coming there.

**Fix.** The count starts afresh when the figures name another place. That seed's claim now takes 1.7 s. The test is in `stalled_place_test.cc`.
