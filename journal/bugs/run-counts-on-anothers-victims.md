# A run counted on another insert's victims

- **How it showed.** On busy cores, `test_runs_of_mixed_sizes_are_inserted_from_four_threads` was now and then refused as `fragmented`, with no rival and a full cache to evict from.
- **Cause.** `RunMap::ready` took every block in the outbox for one that would be freed. Those that another insert has earmarked are not. So an insert saw a clear run, ended no victim, and was refused. If the earmark's thread had lost its core, nothing changed between rounds, and six of them used up the insert's setbacks.
- **Wrong guess.** [The first fix](siblings-cause-refusals.md) forgave setbacks while the worker's other claims were being granted. That hid the bug unless all other threads stalled.
- **Fix.** A run is ready only by spare and leaving blocks, as the count of victims already was. The first fix is deleted.
- **Test.** `Insert.OfRunsIsNeverRefusedAmongThreadsThatStall` has four threads on the simulated clock, which stall for 30 ms at random. In one of its seeds, three of them were refused 15, 20 and 33 times in 500 inserts. Now none of 20,000 inserts is refused.

Eight pools on eight busy cores then made 679,000 such inserts. None had more than one setback of the six that are allowed.
