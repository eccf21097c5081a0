# Contiguous claims in a nearly full pool killed the process

**Found by** a model that reviewed the worker and the library.

**How it showed.** With 32 blocks free and two rivals, a worker that made its first contiguous claims from several threads died of SIGFPE
within seconds. No fault was needed.

**Cause.** `Search::settle` turns away a claim that has lately lost a race for the last blocks, and did so before it recorded the claim's size on its
shelf. The claim's look still stocked that shelf. The next claim that waited counted the shelf's runs in units of that size, which was 0.

**Fix.** The size is recorded where a claim first meets its shelf. It costs nothing.

**Test.** `Search.AWorkersFirstRunsMayAllHaveLostARaceForTheLastBlocks`. Its first form made one claim after another, and passed without the fix: runs take two
looks, and the second asks for nothing unless some claim still waits. The claims must overlap.
