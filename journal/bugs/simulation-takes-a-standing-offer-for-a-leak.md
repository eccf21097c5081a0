# The simulation took a standing offer for a leak

- **Found by** the long simulation, at `ae1383f`: seed 70575 broke promise 5, with a block on offer that no worker held.
- **What the trace shows.** Nothing leaked. The block was in a hand-over of 349 blocks, made at 2.1 s with a lifetime of 60 s. When the census ran, at 39.2 s, its record was `ready` and listed it.
- **Cause.** Before its census, the scenario has workers accept until nothing is on offer. At four words to a request this offer took just over their timeout of 10 ms, so each accept put it back.
  Twice the scenario looked between an accept's last word and the put-back's first, saw no offer, and went on.
- **Fix.** If some block is neither free nor held after a round of accepts, the scenario waits up to 1 s for the put-back before it looks. The census is the same. With that change alone, the seed passes at `ae1383f`, and the hand-over arrives whole.
- **Cost.** None. A wait that finds no offer counts towards the 10 s before the census. At first it did not, and a real leak had up to 2 s more; the model that read the change took them back.
- **Tests.** The seed is in `failed_seeds.txt`, though later code takes it another way. `Offers.AHandOverWhoseAcceptsAreAllCutShortStandsUntilItsFirstDeadline` shows that such an offer is freed in the end.
