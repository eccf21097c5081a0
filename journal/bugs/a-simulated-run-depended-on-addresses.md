# A simulated run depended on addresses

`tenure-cache-sim --twice` found it, before any release had it: seed 41 went one of two ways, which parted by 199 ns in a user that had just greeted a new keeper.

**Cause.** `UserCounts` walks a process's open caches, which it keeps by their addresses. That was harmless until the walk began to look into the index, where every branch is a point of the simulation.

**Fix.** It walks them by name. A print of each turn's end found the process, and a backtrace at each point of that turn found the walk.

**Test.** `cache_simulation_replays`.
