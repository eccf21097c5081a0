# A keeper crashed as its figures lapsed

- **Found by** the long run of the cache's simulation, at seed 3214.
- **How it showed.** A keeper in a full pool ended with SIGSEGV as one of its threads woke from a stall.
- **Cause.** `GrantReader::survey` asked twice for the figures that the worker goes by. Those depend on the clock, and had lapsed between the check and the use.
- **Fix.** It uses the latest figures, which that check shows to exist.
- **Test.** None. The fix removes the reading of the clock at which that seed stalled.
