# A short pause does not always end steady demand

**It is open.** It is a refusal, and loses nothing.

- **Found by** the long history at the brim, with seed 61. It broke `full-means-full` 8 times and `last-blocks-granted` 40 times.
- **How it shows.** A share refused a host below an even share, with 23 blocks free. Only a rival's steady demand allows that, and by the tapes none had any. The nearest had paused for 0.311 s, and then claimed for 3.6 s.
- **Cause.** A worker looks for pauses only between its records. A claim that has waited stands in them for 250 ms more, and they may be 250 ms apart. So a pause of 0.3 to 0.6 s can go unseen. That rival's pause followed a claim that had waited for 0.2 s.
- **Test,** expected to fail: `ExpectedToFailAPauseAfterAWaitingClaimEndsSteadyDemand` in `src/client/worker/back/figures_test.cc`. It plays those times.
- **The checks were wrong too,** since they never allowed for steady demand. They now do, as documented, and seed 61's history still fails.
- **Seed 63** failed again. Each of its four bursts of such refusals had a rival that would be steady but for pauses of 0.34 to 0.51 s. So had the one burst of seed 62. The tapes do not have the flags, so that is inferred. Seed 64's tapes were not kept.

**The fix, not applied.** With it that test, the usual seeds and the planted bugs pass. But `ListenersThatEvictWhenRefusedAreSeldomRefusedWithRoomThoughFewHostsShareIt` fails:
125 claims are refused with room while a host joins, where it allows 124. Whether that is the fix's cost or only another trace is not known. No history has run with it.

```diff
--- a/src/client/worker/back/demand.cc
+++ b/src/client/worker/back/demand.cc
@@ -27,7 +27,15 @@ constexpr Duration kRunsTurn = 2s;
 
 }  // namespace
 
+// The records alone would miss a pause: they may be 250 ms apart, and a claim that has waited stands on.
+void Demand::end_pause() {
+  if (recorded_at_ >= pressed_until_) return;
+  const Instant now = runtime_.now();
+  if (std::exchange(claimed_at_, now) + kLongestPause < now) competes_since_ = now;
+}
+
 void Demand::asked(BlockCount blocks, BlockCount largest) {
+  end_pause();
   const bool repeats =
       blocks == claim_.blocks && blocks > std::max(kLargestRepeated, peak_ / 16) && pace_.asked > 0;
   if (!repeats) pace_.asked += blocks;
@@ -62,6 +70,7 @@ bool Demand::is_steady() const {
 
 void Demand::stand(BlockCount blocks, unsigned flags, size_t device) {
   press();
+  if ((flags & kWaits) != 0) end_pause();
   pace_.stood = true;
   const Instant now = runtime_.now();
   const bool lapsed = now >= claim_.until;
@@ -81,6 +90,7 @@ void Demand::stand(BlockCount blocks, unsigned flags, size_t device) {
 
 // One at a time, and only one that waits or is tried again. It presses nobody unless it can have a place.
 void Demand::want_run(BlockCount blocks, bool waits) {
+  if (waits) end_pause();
   const Instant now = runtime_.now();
   const bool has_turn = waits && ((run_.flags & kWaits) == 0 || now > run_.placed_at + kRunsTurn);
   if (blocks != run() && (!insists_on_run() || has_turn)) run_ = {.blocks = blocks, .since = now};
--- a/src/client/worker/back/demand.h
+++ b/src/client/worker/back/demand.h
@@ -71,6 +71,7 @@ class Demand {
     bool stands_in = false;
   };
 
+  void end_pause();
   BlockCount want_from(const Pace& pace, Duration over, BlockCount held, bool generous) const;
 
   const Router& router_;
@@ -88,6 +89,7 @@ class Demand {
 
   Instant recorded_at_ = Instant::min();
   Instant denied_at_ = Instant::min();
+  Instant claimed_at_ = Instant::min();  // while it was pressed
   Instant competes_since_;
   Instant competed_at_ = Instant::min();
   Instant granted_until_ = Instant::min();
```
