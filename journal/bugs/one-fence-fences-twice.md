# One fence took claims that were made after it

- **Found by** a model that tested the control plane of 0.5.0.
- **How it showed.** A device came back from a reboot while `tenure fence` waited, and the host was fenced again on the others. Separately, a returning manager repeated a pool's first fence on new memory.
- **Cause.** The command gave a new order to the whole pool when one device had not carried out the first. And `born` was set only if some setting had been changed.
- **Fix.** A command gives one order, and fences directly on a device that passed it over, unless that memory is younger than the command (`born_at`). `born` is always set, so a raised floor no longer counts as a decision.
- **Not chosen, or guessed wrong.** Sparing every device whose `born` lies above the order would let a fence exit with 0 and fence nobody, if the command had read only a device that was cut off.
- **Cost.** Counters begin at 256 for each device, of 16 million.
- **Tests.** `ActingOnce.AFence*` and `APoolsFirstFenceIsNotRepeatedByAReturningManager`. The simulation excused every fence within 5 s of an order. It now allows one, and finds the old bug in 2 of its first 28 seeds.
