# Runs of 1 GiB are refused in a small pool

**It is open.** A model that stressed 0.5.0 found it: in 256 GiB that is 85% full, about a sixth of such claims that do not wait are refused as `fragmented`.
`ExpectedToFailGigabyteClaimsAreGrantedInASmallPool` allows one in a hundred. At those moments 5 to 14% of the pool is free.

**Tried,** on that test's workload, which grants about 600. While under a quarter of a device is free, it showed small claims its emptier segments last. And small claims were kept to fewer of the lowest free blocks.

| Shown last | Lowest 1/32, as now | 1/128 | 1/512 |
|---|---|---|---|
| Nothing, as now | 67 refused | 172 | 113 |
| Empty segments | 48 | 106 | 26 |
| Those with up to 64 blocks in use | 58 | | |
| Up to 256 | 86 | | |
| Up to 384 | 74 | | |

Each is one seed, and none comes near six, so nothing was kept. Small claims end at random, so a segment that they once needed takes several of their lifetimes to empty, and only moving them would be quicker. A claim that waits has a place cleared for it.
