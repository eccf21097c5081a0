# A large contiguous insert froze its worker

- **Found by** a model that tested the fixes to the library.
- **How it showed.** On 8 TiB, a cache that replaced a run of 1 GiB held its event loop for 9 to 15 ms at a stretch.
- **Cause.** It came with [the rule for evicting](../one-rule-for-evicting.md). Each decision walked every block of the device.
- **Fix.** It walks the worker's own blocks, a word of its bitmap at a time.
- **Cost.** Such an insert still reads the table, which 0.3.0 did not.
- **Test.** None of its own, since only a time shows it. The property test of the rule covers the walk.
