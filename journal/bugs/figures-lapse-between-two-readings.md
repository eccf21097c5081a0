# A worker crashed when its figures lapsed between two readings of the clock

**Found** by `overload.toml` on busy cores, where figures lapse often. It was never released.

**Cause.** `has_place_for_run` asked for the figures twice, and followed the second answer without a check. Each answer reads the clock.

**Fix.** It asks once. The simulated clock stands still within a call, so no simulation could find this. `FairShare.FiguresMayLapseInTheMiddleOfAQuestion` has one that runs.
