# Every worker is a witness

**Problem.** [Marks](twins-and-rollbacks.md) let a restored device find out only if an agent had a mark from after the copy. With a copy that was milliseconds old, or
agents that had restarted, it served on: holders got `NotOwner` or older bytes, and blocks that they had released stayed owned.

Closing that window seemed to take a second device or a manager in every grant. That is true of *never granting the block again*. It is not true of the rule that a wipe
keeps: whoever was told something that the memory has lost gets `Fenced`. For that, each worker need only remember how much it was told.

| Way | Verdict |
|---|---|
| A signed mark in every reply | A hash for each claim |
| The time of the worker's last reply, against the device's pauses | Requests of one batch share a time, lanes overtake each other, and a restored machine's clock can run through the lost time again |
| The count of requests that shows twins | A request that was sent may never have arrived, and the device counts it before its effect |
| **A count of answers, raised after the effect and flagged in the reply** | Chosen. The flag means that no client has to know what a device counts, and that an older device counts nothing |

The count is unsigned, so it ends only its own host's incarnation. Each greeting has the counts of both of a worker's channels, since a read relies on a claim, and a give on a write.
A worker that has changed anything dials again when its link breaks, or an idle one would never tell. An agent does its part by noticing that a slot's epoch has gone back.

**A wrong guess:** that the two counts were enough. `model/witness.pml` showed a copy whose count was too high by a lost answer, while a later link had set the count back. That link
has a mark, so each channel now shows the later of the worker's two.

Agents do not save their marks. That would put a write behind each beat, and the counts already fence each holder of this version.

## Orders

A command on an older copy counts on from old counters, and its change loses to one that the copy has lost.

| Way | Verdict |
|---|---|
| Leap the counters at each start, as for new memory | The lost past may have leapt too, and a device that keeps crashing would use the counters up |
| Every manager must bring its disk after each start | Exact, but one dead manager and one restart would stop every ban |
| **Most agents' marks, another device that is not in doubt, or every manager** | Chosen. The last two are the rule for new memory, so one routine does both |

## What no witness can tell

- A worker of 0.3.0 or earlier counts nothing, and is protected by its agent's marks alone.
- A worker that is paused or has ended tells nothing, so [its agent does](testimony.md).
- If every worker and agent that had an answer from the lost past is gone, nobody is left to be told. The device then serves the others from the copy, which agrees with all that they were told.
- If most agents stopped beating within 0.5 s before the copy, they vouch for it, since they see what they would after a plain restart. So on their word alone, [a command makes the counters leap](bugs/paused-agents-vouch-for-a-snapshot.md).
