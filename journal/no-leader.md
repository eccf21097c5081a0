# Managers have no leader

**Problem.** Somebody must fence a silent host and sweep its blocks, within 10 s, while managers themselves are killed, paused and cut off.

**Options.** Only the last was built.

1. One active manager, elected by a lease in the pool. A failover adds the lease to the 3 s of silence. Worse, a leader that is paused
   between its check and its action acts after it has been replaced, so each step must be safe from a stale manager anyway.
2. Consensus among managers. That needs three of them, a network between them, and a majority before anyone is fenced.
3. All are active, and every step is conditional at the device.

Once each step is safe from a stale manager, an election buys only the saving of duplicate work. So the conditions are the design:

| Step | Condition |
|---|---|
| Fence for silence | The incarnation, the beat that was seen, and no grace |
| Free a word | Its generation, and the guard's own view of who is fenced |
| Write a setting | Only upwards |
| Any of these | The connection names the memory that was read |

The last row was not in the first design. A channel redials by itself, and incarnations start again at 1 in new memory, so "fence
incarnation 1" decided before a wipe would hit a stranger after it. Reads use a channel to any memory, and whatever is decided from a
read goes on a new channel pinned to that memory's id. It costs a handshake for each batch of fences.

The duplicate work turned out to be a gain: two managers start at opposite ends of the table ([sweep](sweep.md)).

**Silence is counted in polls.** From killing an agent to its fence took 3,051 ms in the median and 3,086 ms at worst, over 7 runs
(`tests/speed/recovery.py`).

**The mass-silence rule had a hole as first stated.** "Wait 30 s while more than half are silent" fences healthy hosts when a 10 s cut
heals: they come back over a few polls, and the moment that half are back, the rest have 100 silent polls against a limit of 30. The end of
a mass silence now starts every count over.

**A short patience for beats has a cost.** A beat that gets no answer in 200 ms is sent again on a new connection. A link whose round trip
is longer than that would never finish a handshake, so a failed beat is also sent on the agent's patient connection. That
repeat first carried the same value, and the simulator had it arrive after later beats: a manager saw no change, and fenced a host 1.1 s after a
good beat. No value is stored twice now.

**Rival agents.** An agent may unseat a live incarnation once after a boot. At first it counted its turn as used only when it *saw* itself
live. The simulator found two agents with one head overtaking each other between the attach and that look, for 30 incarnations. Now the turn
is also used once its nonce has appeared, or the incarnation has passed the one that it asked for.
