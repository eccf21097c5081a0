# Small calls over a ring were slower than in 0.4.0

- **How it showed.** One worker's plain claims took [4.1 to 4.6 µs](../chores.md), against 3.2 to 3.5.
- **Wrong guess.** The timer that watches each request. Profiles of the two libraries are nearly the same, and timers differ by about half a percent of the samples.
- **Much of it was chance.** Runs of one build fall near 3.0 or near 4.0 µs, probably by which cores the two ends share. Over 24 alternating runs the medians differed by 8%, and 0.4.0's library was nearly as slow on the new device. Over 30 more, claims were 4% quicker and small writes 4% slower.
- **Where the time goes.** A device's lone thread polls every lane in turn, and read the clock for each, even those with no connection. That was so in 0.4.0 too. What else had grown was not found.
- **Fix.** It skips the empty lanes.

These are medians of 30 alternating runs in µs, with their ranges, on a busy guest with 12 cores for the cluster.

| | Claim | Release | Write of 64 B | Read |
|---|---|---|---|---|
| 0.4.0 | 4.23 (3.55 to 4.47) | 3.81 | 2.90 (1.88 to 3.28) | 2.76 |
| Before | 4.04 (3.58 to 4.72) | 3.81 | 3.03 (2.01 to 3.40) | 2.81 |
| After | 3.95 (2.82 to 4.27) | 3.60 | 2.69 (1.91 to 3.18) | 2.58 |
