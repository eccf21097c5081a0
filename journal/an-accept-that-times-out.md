# An accept that times out while it takes an offer

Taking an offer is five round trips, and a timeout can end in any of them. At first the blocks were then freed, as a late claim's are.
For a claim that costs nothing. A hand-over has contents, and its giver has been told that it succeeded.

The manual said so in one line, and the history check excused it. Following that line on a cluster showed the size of it: a receiver that
polled with timeouts of 20 to 600 µs lost 28 of 300 hand-overs, each with the same error as "none came". Any polling loop loses an offer
that arrives just before a timeout.

| Option | Why not, or why |
|---|---|
| Let a take that has begun overrun the timeout | Either the call has no deadline, or a device that stalls still loses the offer. Not built |
| Keep the claim in the library for the next accept of that tag | No other worker of the host could get it, and a worker would own blocks that its program does not know of. Not built |
| Let a record go back from `taken` to `ready` | A new rule for the guard and the model, and it covers one round trip only: once the words are owned, their generations no longer match the record. Not built |
| Give the blocks to the worker's own host, with the same id, tag and deadline | Chosen. It is two operations that the model already has, and any worker can take the result |

That leaves three moments. Before the record is won, the accept just stops. Between that and owning the words, it takes them all, even if it
asked for a part, and offers them again. Once it owns them the call has succeeded: a timeout during the tidying up returns the claim.
Without that last rule, a partial accept would have had only a part to put back, and the next accept would have got a truncated hand-over.

The cost is in the order. While an offer is being put back, for about six round trips, another worker can take a newer one. The worker that
puts it back holds its own accepts until it stands again.

**What the first version missed.** A review found four things, mostly because an offer now has two records for a moment:

| Found | Mended by |
|---|---|
| With the inbox full, 16 of 100 put-backs found no record and freed the blocks | Keeping a record for each slot, so new offers have 224 of the 256. Reusing the old record would need a new rule, and hides the id for a round trip |
| A release by tag missed the offer in 10 of 22 tries | Waiting until each offer with that tag is withdrawn or accepted |
| 15 of 6,000 repeated adds described a record that had just ended, as block 0 | Reading the state again after the body |
| `close` freed 8 of 200 that were already won | Nothing: `close` releases every claim, and would have done so had the accept returned a moment sooner. Answering with the claim only hid that, and 5 of 20,000 simulation seeds rightly failed on a claim that was dead when granted |

**An extent must come back blank.** The history check found six that did not: while the words were owned, a raw store by the same host had been allowed,
and a hand-over keeps contents. Freeing such an extent, as before, would punish correct programs for stray ones. Freeing and claiming it first leaves the
same gap afterwards, and a flag in the offered word would change the format, the guard and the audit. So each word goes owned, free, owned, offered in three
adjacent CASes of one batch, which the device runs under one lock. It is the only place where a slot has more than one CAS under way on a word; that stays
unambiguous because only the last one's outcome is used. A host that is past its quota cannot claim the blocks again, and loses the extent.

With the old code, all six forms of `test_accepts_that_time_out_*` fail. The simulation's `late_acceptor_frees_the_offer` plants it again.
