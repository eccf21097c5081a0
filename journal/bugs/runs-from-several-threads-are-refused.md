# Runs that several threads inserted were refused

- **Found by** a model that tested the workers.
- **How it showed.** Four threads inserted runs of 2, 8 and 30 blocks into a full pool. About 1 in 10,000 was refused as `fragmented`, with victims left.
- **Cause.** A run frees its victims before it searches, and another thread may then take part of it. The worker held less than before, so that counted as room lost to a rival, and six such setbacks end an insert.
- **Fix.** For a run, blocks that are still free are not lost.
- **Cost.** None.
- **Test.** `tests/room/test_evicting.py`, `test_runs_of_mixed_sizes_are_inserted_from_four_threads`. It failed in two of three runs before.
