# A waiting set's retries cost other hosts values (open)

`tenure-cache-sim --evictions` found it, in seed 7 at 9579005e. A host far below its share set 2 MiB in a full pool. Another was asked for 1 block, and 100 ms later for 13, and evicted for them at once. Members had shed nothing.

**Cause,** by reading. A set below its host's share waits, and its keeper claims again every 5 ms. `Demand` counts each try towards the worker's pace, so one block that waits looks like many, and the managers make room for three times that.

**Not fixed.** A retry should not count: `Demand::withdraw` could take it back while the last answer was `kOwed`. But those retries also carry a newcomer to its share within promise 12, so that needs measuring first.

**Test.** `cache_simulation_evictions_long`, which is expected to fail so. Which seeds show it changes with the product.
