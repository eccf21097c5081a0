# The random load never ended in a slow build

**Found by** CI. **The test was wrong.**

**How it showed.** Under ThreadSanitizer on a crowded machine, two to four of the four cases of `test_random_load.py` ran into the limit of 600 s. No race was reported.

**Cause.** The test killed the device 10 to 100 ms after each start, until its four players had finished. In that build a store of 2 MiB takes 90 to 190 ms (3 to 80 in the release build, on the same cores), and it is sent again whole after each restart.
The players' other transfers wait behind it on the link. So one store spanned up to 57 restarts on a quieter machine, and once the kills stopped, every player finished within 2 s. No promise says that a transfer ends on a device that never lives long enough to run it.

**Fix.** The seeds, the moves, the limits and the assertions are the same, and so is the length of a life while the players get on. After every three lives in which no player finished a step, the next ones are longer by the first length.
A call that hangs still fails the test, by its own timeout.

**Cost.** None to the product. The cases take about 45 s under ThreadSanitizer, and 3 s in the release build.
