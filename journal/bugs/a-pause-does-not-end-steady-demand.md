# A short pause did not always end steady demand

It was a refusal, and lost nothing.

- **Found by** the long history at the brim, with seed 61. It broke `full-means-full` 8 times and `last-blocks-granted` 40 times.
- **How it showed.** A share refused a host below an even share, with 23 blocks free. Only a rival's steady demand allows that, and by the tapes none had any. The nearest had paused for 0.311 s, and then claimed for 3.6 s.
- **Cause.** A worker looked for pauses only between its records. A claim that has waited stands in them for 250 ms more, and they may be 250 ms apart. So a pause of 0.3 to 0.6 s could go unseen. That rival's pause followed a claim that had waited for 0.2 s.
- **Seeds 62 to 64.** Each burst of such refusals had a rival that would be steady but for pauses of 0.34 to 0.55 s. Seed 64's 45 refusals came within 0.17 s, with 1,000 blocks free and no fault near.
  It was 4.5 s after a lull, and each of the two refused hosts had a worker that had gone on through one of the next two. The tapes do not have the flags, so that is inferred.
- **Fix.** The worker times its claims, and each try of one that waits, and no longer its records. It reads the clock only while it is pressed.
- **A second cause,** found by reading. Refused claims kept the flags of an ended wait of their size standing, so one long wait could count as steady demand for as long as they came. Those flags now lapse after 250 ms.
- **Tests:** `APauseAfterAWaitingClaimEndsSteadyDemand` and `RefusedClaimsDoNotProlongAWaitOfTheirSize` in `src/client/worker/back/figures_test.cc`.
- **The checks were wrong too,** since they never allowed for steady demand. They now do, as documented.

## What it costs

A first fix timed both the claims and the records. With it, `ListenersThatEvictWhenRefusedAreSeldomRefusedWithRoomThoughFewHostsShareIt` had 125 claims refused with room, where it allows 124.
The present one has one clock, and passes. That test's workload was then written to a file at the test's scale, and played by `placement_speed` with seeds 1 to 40:

| Refused with room while a host joins | Mean | Least | Most | Seed 21, the test's | Seeds above 124 |
|---|---|---|---|---|---|
| Before | 79.3 | 30 | 142 | 57 | 1 |
| After | 79.5 | 30 | 142 | 80 | 1 |

36 seeds printed the very same figures, so the fix costs nothing there. The first fix was not played so.
**That test's limit lies within the spread of the seeds.** It repeats exactly, but about one change in forty that alters its trace will fail it at no cost to users.
