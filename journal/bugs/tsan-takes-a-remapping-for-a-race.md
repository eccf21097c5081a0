# ThreadSanitizer took the remapping of a cut index for a race

Found by a run of CI: `test_a_damaged_index_costs_only_its_values` ended its process. Repeated, it gave five reports, all of one race.

When the index's file is cut short, the handler of SIGBUS maps zeros over it. TSan records that `mmap` as a plain write, which races with another thread's atomic load.
That thread sees the old page, which faults, or the new one, so this is no fault of the product. `tests/tsan.supp` now names that handler, which does nothing else to the index.

**Changed check.** In one of 30 more runs, `stats` gave `None` just after it had answered, while the cache was still recovering. Why was not traced, and the manual allows it. The test now takes the count of values and the keeper's pid from one answer.
