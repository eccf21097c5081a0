# Cheaper unit tests

**The problem.** Of CI's 28 minutes, the four builds' ctest runs took about 500 s, and the two tests that compile 130 to 260 s. The aim was
3,500 core-seconds for all of them, and no test over a minute, with no seed, case or size dropped.

Times are of CPU unless they say otherwise, and from a crowded machine. Ranges are of three runs, old and new side by side. The rest ran once.

| Change | Before | After |
|---|---|---|
| The wheel's test uses ccache. Pip names its clone at random, so a launcher gives it a steady path | 653 s, as with a cold cache still | 19 s |
| The sdist's test builds with Ninja, and so finds the release build's objects in ccache | About the same | 10 s |
| New first seeds for the 53 planted bugs. `plant.py --remember` renews them | 465 s | 20 s |
| Spin's 178 verifiers go through ccache | 98 s to compile | 5 s |
| Fixtures copy and compare whole buffers. `CapacityTest` and two of `RandomDataTest`, under TSan | 52-55 s | 14-21 s |
| The same, for a sample of `LoansTest` and `ServerTest` | 20-22 s | 9-11 s |
| `next_wake` returns no `optional`. 150 seeds | 13.7-14.0 s | 13.0-13.3 s |

The simulation now runs in parts of 500 seeds, and `COST` starts the long tests first. That saves no CPU, but a fresh build used to start them last.
The searches for a violation in Spin clear a table of a quarter the size, which was not timed by itself.

**The aim is missed.** The 20,000 seeds alone take about 1,800 s on crowded cores, and all four builds an estimated 4,500 s.
`CrashTest.ASweepFreesWholeRunsAndTheNextOneFreesTheRest` still takes 80 s of wall time there under ASan: it reads the memory's file after each instruction.

**Wrong guesses.**

- That the simulator has a hot spot. A quarter of its time is the kernel's, mostly for devices' memory, and the rest is flat. Only the search for the next timer stands out, at 12%.
- That starting 1,800 processes matters much. A start takes 10 ms, or 60 to 90 ms under a sanitizer.

**Tried and left out.**

| Option | Result |
|---|---|
| `Runtime::next_timer` inline | No further gain: GCC 12 still writes the `optional`'s flag as a byte and reads it as part of a vector, which stalls. Returning a plain time might save 5% of the simulation |
| A larger thread cache and huge pages for malloc | 2% on the usual seeds; 17% on many devices and on placement, which are a small part |
| `-O2` for Spin's verifiers | With the smaller table, they run in 58 s and not 91 s, but a cold cache costs 242 s and not 98 s |
| `-O2` for the sanitized builds | Not measured, since the builds did not finish. Our own code has 2 to 15% of the samples under TSan, and up to half under ASan |
| Reusing reply buffers in the test pool | Not built. It is a third of the quorum's tests, but ASan would no longer see a reply that is used after its callback |
