# Waiting runs empty a cache below its share

**It is fixed.** 0.5.1 has it. The keeper now also [moves those values](a-place-cost-values-beside-free-room.md).

- **Found by** a model that tested shares.
- **How it shows.** A cache fills a pool of 256 blocks, and sets nothing more. Another host waits for seven runs of 30, under 2 s apart. The cache keeps 178, 178, 138, 67, 67, 35 and 3 values, though its share is 128. Scattered claims stop at that share.
- **Cause.** Each run has a place cleared, of which the holder may claim as many blocks again. A cache forgets those values instead. Its share then follows what it holds, so the next run fits too. The first run also has its size freed once anywhere, while it is refused as `full`.
- **Tried.** A waiting run also leaves a wish, which can clear a second place. Without that ([the patch](../only-a-demand-that-can-be-met/no-wish-from-a-waiter.patch)) the cache kept 6 and 2 values, so it was left out.
- **Why it runs away.** Once as many blocks are free as one run needs, but scattered, each place leaves as many free as it found. So every next run fits.
- **Fix.** A waiting run has its room made [only once](../a-place-for-each-run.md). And a run that takes its host above an even share gets no place of which a sixteenth belongs to idle caches of hosts within theirs.
  While room is short, that covers every idle listener: one at its share may now pay for its own runs, so those always fit.
- **Not built.** The keeper could copy those blocks to free ones, as it does in a device's drain. It would then lose nothing while there is room, where it now loses one place for each run of a modest host. Its relocation refuses a copy on the same device, ends when no drain is under way, and adds to the drain's counts.
- **Tests.** `test_waiting_runs_leave_a_cache_its_share` in `tests/cache/test_cache_demands.py`, and `src/daemons/manager/run_maker_test.cc`.
