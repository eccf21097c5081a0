# A cache was once asked for all its blocks beside a claim that could not fit

- **Found by** `test_a_claim_that_cannot_fit_takes_nothing_from_caches[False]`, once, under ThreadSanitizer at `4b3c3506`.
- **How it showed.** Of 2,048 blocks, one host had 1,000 that it could not give back, and a listener 1,048. A third host claimed 1,100 once. Within a second the listener's requests added up to 1,048.
- **Attempts.** It did not repeat in 48 runs under ThreadSanitizer, nor in 80 under stalls, with this code or with 0.5.1's. The pool's log was gone.
- **Leads.** 1,048 is either a share of nothing, or twice the 524 that the listener would owe if the claim or its want had counted. `drop_claims` keeps the want of a record whose `largest` is 0. The whole test took 2 s, so the managers may also have gone by a record from before the listener had filled.
- **Since then.** A worker whose only demand is hopeless counted as a rival, and so bound a pressed cache to its share. That is mended, but it costs a gap of 0.25%, and does not explain this.
  A property test adds a hopeless claim to random pools, in half of which a firm host's record is missing its blocks. No share changes, with or without that fix, so the cause is probably not in the division.
- **Probable cause.** [Half-stored figures](half-stored-figures.md), which gave a share of nothing just as a pool first filled. Those are mended, and [all debts are now bounded](../debts-follow-refusals.md) by what refused workers want.
- The test is unchanged.
