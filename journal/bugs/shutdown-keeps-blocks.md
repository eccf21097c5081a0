# An ordinary shutdown kept its blocks for 60 s, or took 91 s

Found by models that reviewed the known issues.

**Blocks.** A stopping keeper always leaves an offer to its own host. Offers put off a stopped agent's fence for 60 s, and only an agent could fence a slot, so every dead worker's blocks stayed as long.

| Option | Why not |
|---|---|
| Fence the host after 5 s anyway | An agent's upgrade would destroy hand-overs, and the cache |
| A process on each host that outlives the agent | It dies in a shutdown too |
| The agent waits for its workers to end | It cannot tell a shutdown from its own restart |
| **A fence for silence that ends only the slots** | Chosen. It has the same grounds, condition and lease as the host's fence |

The history check had allowed 70 s for all blocks, and now allows that only for those on offer. A worker that stands in ends the offers' grace with one last CAS, 5 s after its last beat.
The new fence would have come first, so that CAS now comes a quarter of a second before the grace ends.

**Time.** Keepers and agents wait for devices as they stop, and systemd stopped the machine's own device at the same moment. Instances have different numbers, so a target orders them.
With signals sent in the units' order the daemons end in 0.1 s. That was not run under systemd itself.
