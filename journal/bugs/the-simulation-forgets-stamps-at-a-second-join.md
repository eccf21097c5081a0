# The simulation forgets a block's stamps at a second join

- **Open,** and a fault of the check.
- **How it shows.** Of 200,000 seeds at `097fd1f1`, seed 50631 says that a worker read another holder's data. So the long simulation fails.
- **Cause.** The worker had held that block for 1.8 s, and read what it had written itself. While the read was under way, it released the block and joined the rest of the claim twice. The check keeps a released block's stamps through one join only, and then expects zeros.
- **The fix, not yet applied.** With this, that seed has the same trace up to the verdict, and passes. So do seeds 45,001 to 55,000. It came after the release's last full run of the tests, and no second model has read it.

```diff
--- a/tests/sim/user_claims.cc
+++ b/tests/sim/user_claims.cc
@@ -255,2 +255,8 @@ void User::join() {
   }
+  std::vector<ClaimRef> earlier = parts;
+  for (size_t at = 0; at < earlier.size(); ++at) {
+    const ClaimRef part = earlier[at];
+    for (const Win& win : part->wins) part_with.try_emplace(win.block, part.get());
+    earlier.insert(earlier.end(), part->parts.begin(), part->parts.end());
+  }
   for (const auto& [block, part] : part_with) {
```
